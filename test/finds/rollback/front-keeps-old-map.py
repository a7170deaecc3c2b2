#!/usr/bin/env python3
"""A front that is cut from the catalog keeps its old shard map after a drain, stays /ready, and fails half of all lookups (O4, C9, O20).

The front reaches every node and no member. `group drain 2 --wait` succeeds, and the drained nodes are then stopped.
CONTROL=1 leaves out the cut.
"""

import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(nodes=6, cache=64, patience=90, own_gids=True)
    fronts = [c.add("front", ["--cache-mib", "64"], name="front-%d" % i) for i in (1,)]
    c.start().await_healthy()
    content = cids("content", 100000)
    c.publish_cids("content", content, timeout=60)
    c.publish_cids("old", cids("old", 200))
    by_name = {n.name: n for n in c.nodes}
    leaving = [by_name[n["name"]] for n in c.status()["map"]["groups"][1]["nodes"]]
    if not CONTROL:
        for m in c.members:
            c.cut(fronts[0], m)
    time.sleep(4)
    say("after the cut (found, absent, failed):", c.tally(content[:400], via=fronts[:1]))
    say(c.admin("group", "drain", "2", "--wait").text.splitlines()[-1])
    c.publish_cids("new", cids("new", 200))
    c.publish_cids("old", flags=["--remove"])
    time.sleep(3)
    say(
        "after the drain:",
        c.tally(content[:400], via=fronts[:1]),
        "added:",
        c.tally(cids("new", 200), via=fronts[:1]),
        "removed:",
        c.tally(cids("old", 200), via=fronts[:1]),
    )
    for n in leaving:
        n.stop()
    time.sleep(30)
    ready = 0
    for _ in range(50):
        ready += fronts[0].ready()
        time.sleep(0.2)
    alone, both = c.tally(content[:400], via=fronts), c.tally(content[:400], via=[n for n in c.nodes if n.running()])
    say("40 s after the drained nodes stopped: given that front", alone, "; given the nodes", both, "; ready in %d of 50 probes" % ready)
    say("status:", c.problems())
    return ready > 0 and alone[0] < 400, "the front is ready in %d of 50 probes, and %d of 400 lookups fail there (%d at the nodes)" % (
        ready,
        400 - alone[0],
        400 - both[0],
    )


main(scenario)
