#!/usr/bin/env python3
"""The quick restore (no --reindex) fails although its documented condition is met.

The workers are stopped before the backup, and nothing is ingested or ordered afterwards. But one to two minutes later the
leader writes upkeep steps of its own, the nodes follow them, and so every node refuses the restored catalog.
Only --reindex is left. It takes about 150 s. CONTROL=1 restores at once."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    p = Publisher(c, "provider")
    content = hashes("a", 1000)
    p.publish("a", content)
    for i in range(30):
        p.publish("b%d" % i, hashes("b%d" % i, 5))
    c.stop(c.workers)
    time.sleep(3)
    c.admin("catalog", "backup", c.path("backup"))
    at, end = c.status()["committed"], time.time() + (0 if CONTROL else 140)
    while time.time() < end and c.status()["committed"] == at:
        time.sleep(2)
    say("the catalog's position was", at, "at the backup, and is", c.status()["committed"])
    c.restore(c.path("backup"), "--keep", c.orders())
    time.sleep(12)
    refusing = sum("another log" in problem for problem in c.status()["problems"])
    got = c.count(content, p)
    return got != {"found": 1000}, "%d of 3 nodes refuse the restored catalog; lookups: %s" % (refusing, got)


main(test)
