#!/usr/bin/env python3
"""Two nodes that were replaced while down say "nobody" for acknowledged content, once the members are rolled back to their time (C4).

Trigger: two nodes stop, spares take their places, and more is published. Everything is killed. The members return with their older folders,
the two old nodes return, and the worker follows 8 s later. MODE=spare: the worker has lost its folder, and one of the spares returns too.
MODE=alone: the worker has lost its folder, and no spare returns.
CONTROL=1: the members keep their folders.
"""

from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "worker")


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
        wait("a replacement", lambda p=p: c.admin("group", "replace", p.name, check=False).returncode == 0, 60)
    wait("a healthy cluster", c.healthy, 60)
    later = cids("later", 20)
    c.publish_cids("later", later)
    time.sleep(1)
    for p in c.procs:
        p.kill()
    for m in [] if CONTROL else c.members:
        m.dir += "-older"
    if MODE in ("spare", "alone"):
        c.workers[0].wipe()
    if MODE == "spare":
        spares[0].start()
    for p in c.members + stale:
        p.start()
    absent = 0
    for joining in [[], c.workers]:
        for p in joining:
            p.start()
        time.sleep(8)
        absent += c.tally(later, via=stale)[1]
        say("status:", c.status().get("stalled"))
    return absent > 0, "%d lookups of acknowledged content got an empty answer" % absent


main(scenario)
