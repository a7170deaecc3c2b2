#!/usr/bin/env python3
"""Two of three catalog members are moved to new addresses with `catalog replace`, one at a time, and status says Healthy.
Then the leader dies. The other two elect one at once and the nodes follow, but no running worker ever finds it:
nothing is ingested, and announces and status requests fail, until the workers are restarted with the new list.

CONTROL=1 restarts the workers with the new list before the leader dies.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

with Cluster(nodes=3, fronts=0, workers=2) as c:
    load = Load(c, "-ads", 1)
    load.reader("nodes", c.nodes)
    load.do("quiet", N=0)
    load.do("rate", N=50)
    first = list(c.members)
    while (olds := [p for p in c.members if p in first and p is not c.leader()]) and len(c.all) < 10:
        old, new = olds[0], Process(c, "catalog", f"new{len(c.all)}", flags=olds[0].flags)
        c.members[c.members.index(old)] = new
        new.start()
        code, text = c.cli("catalog", "replace", old.mesh, new.mesh, timeout=20)
        assert code == 0 and new.ready(20), text
        old.kill(signal.SIGTERM)
        assert c.healthy(20) is not None
        print(f"{new} has replaced {old}: Healthy")
    for p in c.workers * CONTROL:
        p.kill(signal.SIGTERM)
        p.start()
    time.sleep(5)
    leader = c.leader()
    assert leader in first, "the lead has moved, which told the workers of a new member"
    load.note("the leader dies")
    leader.kill()
    load.do("quiet", N=1)
    time.sleep(0.5)
    load.do("touch", P=0)
    took = load.caught_up(40)
    print(c.cli("status")[1].split("\n\n")[0], "\nworkers:", [get(p.url + "/ready") for p in c.workers])
    load.judge("-timeline")
print("BUG: nothing was acknowledged in 40 s after one member died" if took is None else f"ok: acknowledged {took} s after the leader died")
sys.exit(took is None)
