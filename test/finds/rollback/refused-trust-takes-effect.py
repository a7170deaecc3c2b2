#!/usr/bin/env python3
"""A `catalog trust` that is refused still silences the worker that knows of a rollback (C4).

Trigger: as in replaced-nodes-vouch, with the worker's note intact. The operator runs `catalog trust` before any node is up, and it is refused.
Then the two old nodes start. CONTROL=1: no such command.
"""

from rig import *

private_namespaces()


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    c.publish_cids("old", cids("old", 20))
    stale, spares = c.nodes[:2], [c.add_node().start() for _ in range(2)]
    wait("the spares", lambda: all(p.ready() for p in spares))
    for m in c.members:
        m.snapshot(m.dir + "-older")
    for p in stale:
        p.stop()
    for p in stale:
        wait("a replacement", lambda p=p: c.admin("group", "replace", p.name, check=False).returncode == 0)
    wait("a healthy cluster", c.healthy)
    later = cids("later", 20)
    c.publish_cids("later", later)
    time.sleep(1)
    for p in c.procs:
        p.kill()
    for m in c.members:
        m.dir += "-older"
    for p in c.members + c.workers:
        p.start()
    wait("the dispute", lambda: "knows of a shard map" in c.status().get("stalled", ""))
    if not CONTROL:
        code, text = c.admin("catalog", "trust", check=False).outcome
        say(text)
        if code == 0:
            raise SetupFailed("the command was not refused")
    for p in stale:
        p.start()
    time.sleep(8)
    absent = c.tally(later, via=stale)[1]
    return absent > 0, "%d of 20 lookups of acknowledged content got an empty answer" % absent


main(scenario)
