#!/usr/bin/env python3
"""Two nodes and the catalog go back to one snapshot, and show the past although four other nodes contradict it (B1, B4; C4's exception).

Six nodes. Two nodes of group 1 and two members are rolled back, and the third member's disk is lost (THIRD=kept leaves it
whole). The third node of group 1 and all of group 2 have the truth and say so. The leader grants leases all the same.
CONTROL=1 rolls back one node only: lookups fail, and none is wrong.
"""

import os
import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(nodes=6, cache=64, patience=90, own_gids=True).start().await_healthy()
    old, new = cids("old", 200), cids("new", 200)
    c.publish_cids("filler", cids("filler", 50000), provider="filler")
    c.publish_cids("old", old)
    by_name = {n.name: n for n in c.nodes}
    group = [by_name[n["name"]] for n in c.status()["map"]["groups"][0]["nodes"]]
    back = c.members[:2] + group[: 1 if CONTROL else 2]
    time.sleep(1)
    for p in back:
        p.snapshot(p.dir + ".old")
    c.publish_cids("new", new)
    c.publish_cids("old", flags=["--remove"])
    for p in c.procs:
        p.kill()
    for p in back:
        p.wipe(), os.rename(p.dir + ".old", p.dir)
    if os.environ.get("THIRD") != "kept":
        c.members[2].wipe()
    for p in c.procs:
        p.start()
    time.sleep(15)
    added, removed = c.tally(new), c.tally(old)
    say("(found, absent, failed): added", added, "removed", removed, [n.why()[:30] for n in c.nodes])
    say("status:", c.problems() or "Healthy")
    return added[1] + removed[0] > 0, "%d of 200 acknowledged hashes read as absent, and %d of 200 removed ones show" % (added[1], removed[0])


main(scenario)
