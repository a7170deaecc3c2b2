#!/usr/bin/env python3
"""`catalog open` counts a chain as back when its publisher has once answered "no head" (204).

The publisher answers 204 for its head for one moment while the index is rebuilt, as one does that has not yet loaded its
chain. From then on it serves everything, slowly. `catalog open` succeeds without --force while the worker is
still reading that chain, and its content reads as "nobody has it". CONTROL=1 answers 503 in place of the 204."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    p = Publisher(c, "provider")
    for i in range(30):
        p.add("c%d" % i, hashes("c%d" % i, 10))
    p.publish("a", hashes("a", 1000))
    c.admin("catalog", "backup", c.path("backup"))
    p.down, p.empty = CONTROL, not CONTROL
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
    wait("the worker to ask for the head", lambda: any(s.get("last_error") for s in c.status().get("providers") or []))
    p.down, p.empty, p.delay = False, False, 0.4
    p.announce()
    time.sleep(3)
    c.admin("provider", "list")
    if not c.open(100):
        raise SetupFailed("the index never opened")
    got = c.count(hashes("a", 1000), p)
    return "absent" in got, "once catalog open had succeeded, 1000 acknowledged hashes were: %s" % got


main(test)
