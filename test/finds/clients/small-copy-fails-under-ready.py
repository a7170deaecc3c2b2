#!/usr/bin/env python3
"""A relayed gateway that starts with too small a --records-mib fails most lookups for good, while its /ready says 200 (R14, R20).

Trigger: the index's records take about 3 MiB, and a gateway starts with --relay and --records-mib 1. No fault is needed.
Before 5417b6de that gateway answered everything, with whole records. CONTROL=1 gives it 64 MiB.

Promise: relay.md says "Wait for /ready before you send it readers", and /ready "fails for every cause that would fail a reader's lookups".
The changelog does not list this among its breaking changes.

Cause: Copy.Update (internal/records) closes Downloaded once the copy is full, although it is incomplete. /ready (tools/gateway) looks up
random hashes, which need no record, so it never meets errCopyIncomplete.
"""

import collections

from clients import *

CONTEXTS, ENTRIES = 2500, 20


def test() -> tuple[bool, str]:
    w = Workspace()
    c, chain = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "1"), Chain()
    server = Server(chain, PORT + 100)
    for i in range(CONTEXTS):
        chain.ad(b"%d" % i, hashes(str(i), ENTRIES), metadata=varint(0x300001) + varint(1000) + b"x" * 1000)
    request(c.ingest_urls[0] + "/announce", *json_announce(chain.head, server.multiaddr()))
    wait("the acknowledgement", lambda: b'"acknowledged"' in request("%s/sync/status/ad/%s" % (c.ingest_urls[0], chain.head))[1], 120)
    relay = start_proxy(w, "relay", PORT + 80, "--index", c.front_urls[0])
    time.sleep(11)  # Records are named once they are 10 s old.
    gateway = start_proxy(w, "gateway", PORT + 81, "--relay", relay, "--records-mib", "64" if CONTROL else "1")
    wait("a gateway that is ready or names the cure", lambda: (r := request(gateway + "/ready"))[0] == 200 or b"--records-mib" in r[1])
    for _ in range(4):
        time.sleep(3)
        answers = [request(gateway + "/multihash/" + hashes(str(i), 1)[0].hex()) for i in range(0, CONTEXTS, 25)]
        statuses, ready = collections.Counter(status for status, _ in answers), request(gateway + "/ready")[0]
        say(dict(statuses), "/ready:", ready, {body[:200] for status, body in answers if status != 200})
    say("the gateway's log:", open(w.path("gateway-%d.log" % (PORT + 81))).read())
    return (ready == 200) != (statuses[200] == len(answers)), "lookups gave %s, and /ready %d" % (dict(statuses), ready)


main(test)
