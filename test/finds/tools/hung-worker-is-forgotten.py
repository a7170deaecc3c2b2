#!/usr/bin/env python3
"""go-libipni's reader says "nobody" again, under a Healthy status, once a sound worker is restarted while another hangs (B6, R12, O27).

Trigger: format ipni, three workers, and a reader with all their URLs. The first worker hangs, the others notice, and lookups rightly fail.
The third is then restarted with SIGTERM, under its old name and URL. The second runs throughout. Nobody replaces or forgets the first.
MODE=crash: two workers, and the sound one is killed and restarted.
MODE=shutdown: no hang and no restart. The first worker's machine is shut down in good order: SIGTERM, and then its packets are dropped.
CONTROL=1: no restart, or with MODE=shutdown the machine loses power instead.

Promise: protocol.md says that /encrypted/ gives 503 "while a worker is down and its URL neither answers nor refuses connections, until
that worker returns, is replaced, or is given up with `hushdex ingest forget`". Status names dead workers.

Cause: Roster.Tick (catalog/workers) drops a worker that stops from the expected ones, and puts any that joins, even the same one, in the
place of one that is down. Only expected workers are probed. For MODE=crash, watchAbsent (ingest/worker) has the URLs only in memory.
Belongs in test/finds/tools. Needs Go, and SRC for its go.mod.
"""

from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "restart")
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
    c = Cluster().plan(workers=2 if MODE == "crash" else 3, member_flags=["--format", "ipni"], cache=64, patience=90, own_gids=True).start().await_healthy()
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
    if MODE == "shutdown":
        (first.kill if CONTROL else first.stop)()
        c.nft("table inet off { chain out { type filter hook output priority 0; tcp dport %d drop; }; }" % first.port)
    else:
        first.signal(signal.SIGSTOP)
        wait("the hang to be noticed", lambda: ask(cids("alice", 1)[0]) == "error", 10)
        if not CONTROL:
            (last.kill if MODE == "crash" else last.stop)()
            wait("the restart", last.start().ready)
    time.sleep(8)
    seen = [ask(content) for content in cids("bob", 5)]
    return "nobody" in seen, "five lookups of acknowledged content gave %s; status: %s" % (seen, c.problems() or "Healthy")


main(scenario)
