#!/usr/bin/env python3
"""go-libipni's reader says "nobody" when a worker restarts while a URL has long been known to hang (B6, R12).

Trigger: format ipni. Packets to the first worker's URL are dropped, status names it, and lookups rightly fail. 10 s later that
worker is restarted (status says "start that worker or mend its network"). MODE=other: of two workers, the sound one is restarted.
MODE=renamed: the first comes back at its URL under a new name, as a container does. CONTROL=1: no restart.

Promise: protocol.md excepts only a URL that "began to hang under 4 s ago", that no worker has reached, or of which workers cannot tell.

Cause: Roster.hanging (catalog/workers/urls.go) drops what is known of an absent worker's URL as soon as it runs, and the other way round,
and "not yet tried" counts as sound. Joining.Probing covers only absentURLs. MODE=renamed: vacate drops everReached, though the URL is the same.
"""

import threading

from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "same")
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
    c = Cluster().plan(workers=2 if MODE == "other" else 3, member_flags=["--format", "ipni"], cache=64, patience=90, own_gids=True).start().await_healthy()
    with open(c.root + "/reader.go", "w") as f:
        f.write(READER)
    if subprocess.run(["go", "build", "-o", c.root + "/reader", c.root + "/reader.go"], cwd=os.environ["SRC"]).returncode:
        raise SetupFailed("go build")
    for name in "alice", "bob":
        c.publish_cids("site", cids(name, 5), provider=name)
    reader = subprocess.Popen([c.root + "/reader", c.nodes[0].url, *(w.url for w in c.workers)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    c.children.append(reader)

    def ask(name: str) -> str:
        print(cids(name, 1)[0], file=reader.stdin, flush=True)
        return reader.stdout.readline().strip()

    wait("an answer before the fault", lambda: ask("alice") == "found", 10)
    time.sleep(3)
    c.nft("table inet off { chain out { type filter hook output priority 0; tcp dport %d drop; }; }" % c.workers[0].port)
    wait("the hang to be noticed", lambda: ask("alice") == "error", 15)
    say(c.problems())

    def restart() -> None:
        w = c.workers[MODE == "other"]
        w.stop()
        say("stopped", w.name)
        if MODE != "other":
            time.sleep(float(os.environ.get("DOWN", 4)))
        if MODE == "renamed":
            w.wipe()
            w.name = "ingest-4"
        w.start()
        say("started", w.name)

    if not CONTROL:
        threading.Timer(10, restart).start()
    seen, end = [], time.time() + 40
    while time.time() < end:
        began, answer = time.time(), ask("bob")
        if seen[-1:] != [answer]:
            say(answer, "after %.1f s" % (time.time() - began))
        seen.append(answer)
        time.sleep(0.1)
    problems = c.problems()
    c.nft("delete table inet off")
    wait("a healthy cluster", c.healthy, 30)
    time.sleep(3)
    counts = {a: seen.count(a) for a in set(seen)}
    return "nobody" in seen, "acknowledged content gave %s; status: %s; once the network is mended: %s" % (counts, str(problems or "Healthy")[:45], ask("bob"))


main(scenario)
