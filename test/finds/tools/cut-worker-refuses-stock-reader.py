#!/usr/bin/env python3
"""With two workers, one that loses its outgoing HTTP makes every server refuse go-libipni's reader, though all URLs answer it (C9, R12, O27).

Trigger: format ipni, two workers. The second can make no HTTP request any more: packets are dropped. Its mesh, and requests to it, still work,
and its chains move to the first (I2). MODE=link: only HTTP between the two is dropped. CONTROL=1: three workers.

Promise: with a majority of each group and of the catalog, lookups go on. Status names each problem and its fix.

Cause: Roster.hanging (catalog/workers/urls.go) wants a running worker's URL to hang "for all who have tried it, since one's own link may be
at fault". With two workers up, all is one. Status then blames the sound worker.
"""

from rig import *

private_namespaces()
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
    c = Cluster().plan(workers=3 if CONTROL else 2, member_flags=["--format", "ipni"], cache=64, patience=90, own_gids=True).start().await_healthy()
    with open(c.root + "/reader.go", "w") as f:
        f.write(READER)
    if subprocess.run(["go", "build", "-o", c.root + "/reader", c.root + "/reader.go"], cwd=os.environ["SRC"]).returncode:
        raise SetupFailed("go build")
    c.publish_cids("site", cids("alice", 5), provider="alice")
    reader = subprocess.Popen([c.root + "/reader", c.nodes[0].url, *(w.url for w in c.workers)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    c.children.append(reader)

    def ask(name: str) -> str:
        print(cids(name, 1)[0], file=reader.stdin, flush=True)
        return reader.stdout.readline().strip()

    wait("an answer before the fault", lambda: ask("alice") == "found", 10)
    time.sleep(3)
    first, second = c.workers[:2]
    if os.environ.get("MODE") == "link":
        drops = [(first, second.port), (second, first.port)]
    else:
        drops = [(second, port) for port in [c.provider_port("alice"), c.provider_port("bob"), *(w.port for w in c.workers)]]
    c.nft(
        "table inet off { chain out { type filter hook output priority 0; %s }; }" % "".join("meta skgid %d tcp dport %d drop; " % (w.gid, p) for w, p in drops)
    )
    c.publish_cids("site", cids("bob", 5), provider="bob", timeout=60)
    time.sleep(8)
    seen = []
    for _ in range(8):
        seen.append(ask("bob"))
        time.sleep(1)
    urls = [fetch(w.url + "/providers", timeout=2)[0] for w in c.workers]
    return set(seen) != {"found"}, "lookups: %s; the workers' /providers: %s; status: %s" % (set(seen), urls, c.problems() or "Healthy")


main(scenario)
