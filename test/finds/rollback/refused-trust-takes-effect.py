#!/usr/bin/env python3
"""A `catalog trust` that is refused still silences the worker that knows of a rollback (C4).

Trigger: as in replaced-nodes-vouch, with the worker's note intact. The operator runs `catalog trust` before any node is up, and it is refused.
Then the two old nodes start. CONTROL=1: no such command.
"""

from hx import *

private_namespaces()


def scenario(c: Cluster) -> tuple[bool, str]:
    c.plan().start()
    c.must_publish("old", cids("old", 20))
    stale, spares = c.nodes[:2], [c.node().start() for _ in range(2)]
    wait("the spares", lambda: all(p.ready() for p in spares))
    for m in c.members:
        m.snapshot(m.dir + "-older")
    for p in stale:
        p.stop()
    for p in stale:
        wait("a replacement", lambda p=p: c.admin("group", "replace", p.name)[0] == 0)
    wait("a healthy cluster", c.healthy)
    later = cids("later", 20)
    c.must_publish("later", later)
    time.sleep(1)
    for p in c.procs:
        p.kill()
    for m in c.members:
        m.dir += "-older"
    for p in c.members + c.workers:
        p.start()
    wait("the dispute", lambda: "knows of a shard map" in c.status().get("stalled", ""))
    if not CONTROL:
        code, text = c.admin("catalog", "trust")
        say(text)
        if code == 0:
            raise SetupFailed("the command was not refused")
    for p in stale:
        p.start()
    time.sleep(8)
    absent = c.count(later, nodes=stale)[1]
    return absent > 0, "%d of 20 lookups of acknowledged content got an empty answer" % absent


main(scenario)
