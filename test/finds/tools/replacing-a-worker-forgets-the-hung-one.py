#!/usr/bin/env python3
"""go-libipni's reader says "nobody", under a Healthy status, once a sound worker is replaced while another hangs (B6, R12, O27).

Trigger: format ipni, three workers, and a reader with all their URLs. The first hangs, and lookups rightly fail. The third is stopped with
SIGTERM, and a worker with a new name starts at the third's URL, as when a container is made again. CONTROL=1: it has the old name.
MODE=firewall: no worker stops, but packets to the first one's URL are dropped, for over 8 s. CONTROL=1: they are refused.

Promise: protocol.md says that /encrypted/ gives 503 while a worker is down and its URL hangs, "until that worker returns, is replaced, or
is given up". Of hanging URLs, it now excepts only one that "began to hang under 4 s ago".

Cause: Roster.Tick (catalog/workers) gives a new name the place of the first absent worker, and lists the expected before the stopped. So it
drops the hung one and keeps the stopped one, although it now knows that the newcomer has that one's URL. For MODE=firewall, watchAbsent
(ingest/worker) probes only absent workers. Needs Go, and SRC for its go.mod.
"""

from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "renamed")
READER = """package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/find/client"
)

func main() {
	c, err := client.NewDHashClient(client.WithDHStoreURL(os.Args[1]), client.WithProvidersURL(os.Args[2:]...))
	if err != nil {
		panic(err)
	}
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		switch found, err := c.Find(ctx, cid.MustParse(in.Text()).Hash()); {
		case err != nil:
			fmt.Println("error")
		case len(found.MultihashResults) == 0:
			fmt.Println("nobody")
		default:
			fmt.Println("found")
		}
		cancel()
	}
}
"""


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(workers=3, member_flags=["--format", "ipni"], cache=64, patience=90, own_gids=True).start().await_healthy()
    with open(c.root + "/reader.go", "w") as f:
        f.write(READER)
    if subprocess.run(["go", "build", "-o", c.root + "/reader", c.root + "/reader.go"], cwd=os.environ["SRC"]).returncode:
        raise SetupFailed("go build")
    for name in "alice", "bob":
        c.publish_cids("site", cids(name, 5), provider=name)
    reader = subprocess.Popen([c.root + "/reader", c.nodes[0].url, *(w.url for w in c.workers)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    c.children.append(reader)

    def ask(content: str) -> str:
        print(content, file=reader.stdin, flush=True)
        return reader.stdout.readline().strip()

    wait("an answer before the fault", lambda: ask(cids("alice", 1)[0]) == "found", 10)
    first, last = c.workers[0], c.workers[-1]
    if MODE == "firewall":
        c.nft(
            "table inet off { chain out { type filter hook output priority 0; tcp dport %d %s; }; }"
            % (first.port, "reject with tcp reset" if CONTROL else "drop")
        )
    else:
        first.signal(signal.SIGSTOP)
        wait("the hang to be noticed", lambda: ask(cids("alice", 1)[0]) == "error", 10)
        last.stop()
        last.wipe()
        if not CONTROL:
            last.name = "ingest-4"
        time.sleep(3)
        wait("the new worker", last.start().ready)
    time.sleep(8)
    seen = [ask(content) for content in cids("bob", 3)]
    return "nobody" in seen, "three lookups of acknowledged content gave %s; status: %s" % (seen, c.problems() or "Healthy")


main(scenario)
