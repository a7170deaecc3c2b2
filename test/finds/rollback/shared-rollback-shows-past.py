#!/usr/bin/env python3
"""Two nodes and the catalog go back to one snapshot, and show the past although four other nodes contradict it (B1, B4; C4's exception).

Six nodes. Two nodes of group 1 and two members are rolled back, and the third member's disk is lost (THIRD=kept leaves it
whole). The third node of group 1 and all of group 2 have the truth and say so. The leader grants leases all the same.
CONTROL=1 rolls back one node only: lookups fail, and none is wrong.
"""

import os
import time
import hx

hx.private_namespaces()


def scenario(c):
    c.plan(nodes=6).start()
    old, new = hx.cids("old", 200), hx.cids("new", 200)
    c.must_publish("filler", hx.cids("filler", 50000), provider="filler")
    c.must_publish("old", old)
    by_name = {n.name: n for n in c.nodes}
    group = [by_name[n["name"]] for n in c.status()["map"]["groups"][0]["nodes"]]
    back = c.members[:2] + group[: 1 if hx.CONTROL else 2]
    time.sleep(1)
    for p in back:
        p.snapshot(p.dir + ".old")
    c.must_publish("new", new)
    c.must_publish("old", flags=["--remove"])
    for p in c.procs:
        p.kill()
    for p in back:
        p.wipe(), os.rename(p.dir + ".old", p.dir)
    if os.environ.get("THIRD") != "kept":
        c.members[2].wipe()
    for p in c.procs:
        p.start()
    time.sleep(15)
    added, removed = c.count(new), c.count(old)
    hx.say("(found, absent, failed): added", added, "removed", removed, [n.why()[:30] for n in c.nodes])
    hx.say("status:", c.problems() or "Healthy")
    return added[1] + removed[0] > 0, "%d of 200 acknowledged hashes read as absent, and %d of 200 removed ones show" % (added[1], removed[0])


hx.main(scenario)
