#!/usr/bin/env python3
"""A front that is cut from the catalog keeps its old shard map after a drain, stays /ready, and fails half of all lookups (O4, C9, O20).

The front reaches every node and no member. `group drain 2 --wait` succeeds, and the drained nodes are then stopped.
CONTROL=1 leaves out the cut.
"""

import time
import hx

hx.private_namespaces()


def scenario(c):
    c.plan(nodes=6)
    fronts = [c.add("front", "front-%d" % i, ["--cache-mib", "64"]) for i in (1,)]
    c.start()
    content = hx.cids("content", 100000)
    c.must_publish("content", content, timeout=60)
    c.must_publish("old", hx.cids("old", 200))
    by_name = {n.name: n for n in c.nodes}
    leaving = [by_name[n["name"]] for n in c.status()["map"]["groups"][1]["nodes"]]
    if not hx.CONTROL:
        for m in c.members:
            c.cut(fronts[0], m)
    time.sleep(4)
    hx.say("after the cut (found, absent, failed):", c.count(content[:400], nodes=fronts[:1]))
    hx.say(c.must("group", "drain", "2", "--wait").splitlines()[-1])
    c.must_publish("new", hx.cids("new", 200))
    c.must_publish("old", flags=["--remove"])
    time.sleep(3)
    hx.say(
        "after the drain:",
        c.count(content[:400], nodes=fronts[:1]),
        "added:",
        c.count(hx.cids("new", 200), nodes=fronts[:1]),
        "removed:",
        c.count(hx.cids("old", 200), nodes=fronts[:1]),
    )
    for n in leaving:
        n.stop()
    time.sleep(30)
    ready = 0
    for _ in range(50):
        ready += fronts[0].ready()
        time.sleep(0.2)
    alone, both = c.count(content[:400], nodes=fronts), c.count(content[:400], nodes=[n for n in c.nodes if n.running()])
    hx.say("40 s after the drained nodes stopped: given that front", alone, "; given the nodes", both, "; ready in %d of 50 probes" % ready)
    hx.say("status:", c.problems())
    return ready > 0 and alone[0] < 400, "the front is ready in %d of 50 probes, and %d of 400 lookups fail there (%d at the nodes)" % (
        ready,
        400 - alone[0],
        400 - both[0],
    )


hx.main(scenario)
