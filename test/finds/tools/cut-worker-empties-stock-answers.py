#!/usr/bin/env python3
"""While workers are cut off from the catalog, go-libipni's reader says "nobody", although another worker is sound (B6, C7, R12).

Trigger: format ipni, three workers, and a reader with all their URLs and a timeout of 10 s. The first two lose their links to the
members, and readers still reach them. Lookups begin 15 s later. CONTROL=1 kills those two as well.

Promise: an error, never an empty answer. It is the case of silent-worker-empties-stock-answers, by a partition.

Cause: such a worker holds /providers for 8 s before its 503, which uses up the reader's time, and the miss is cached. But watchAbsent
(ingest/worker) asks /ready, which fails at once. So the worker does not count as hanging, and /encrypted/ sends the reader on.
Belongs in test/finds/tools. Needs Go, and SRC for its go.mod.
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
    for worker in c.workers[:2]:
        for member in c.members:
            c.cut(worker, member)
        if CONTROL:
            worker.kill()
    time.sleep(15)
    seen = [ask(content) for content in cids("bob", 5)]
    return "nobody" in seen, "five lookups of acknowledged content gave %s; status: %s" % (seen, c.problems() or "Healthy")


main(scenario)
