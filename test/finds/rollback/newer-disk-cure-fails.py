#!/usr/bin/env python3
"""After all members were rolled back, the cure that status names must work (O17, O19).

The script empties the other members only if status says so. Otherwise, or with MIX=1, the newer disk is started beside
the two rolled-back members, although their logs have parted. It must then be refused, with nothing answered and
its log whole, so that the cure still works afterwards. By MODE:
  long   the newer log is the longer (the default);
  short  the newer log is the shorter;
  terms  both histories have had elections.
CONTROL=1 stops and empties the two rolled-back members in any case.
"""

import os
import subprocess
import time
from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "long")


def elections(c, count):
    for _ in range(count * (MODE == "terms")):
        leader = c.leader()
        leader.kill(), leader.start()
        time.sleep(3)


def scenario():
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    new = cids("new", 5)
    c.publish_cids("old", cids("old", 50))
    [m.stop() for m in c.members]
    for m in c.members:
        subprocess.run(["cp", "-a", m.dir, m.dir + ".old"], check=True)
        m.start()
    wait("Healthy", c.healthy, 30)
    elections(c, 3)
    for i in range(8 * (MODE != "short")):
        c.publish_cids("x%d" % i, cids("x%d" % i, 5))
    c.publish_cids("new", new)
    time.sleep(2)
    [m.stop() for m in c.members]
    for m in c.members:
        os.rename(m.dir, m.dir + ".new"), os.rename(m.dir + ".old", m.dir), m.start()
    wait("status to name the cure", lambda: "put back a member's newer disk" in " ".join(c.problems() or []), 30)
    emptied = "stop all members, empty their folders" in " ".join(c.problems() or []) and not os.environ.get("MIX")
    elections(c, 6)
    for i in range(8 * (MODE != "long")):  # providers go on announcing
        c.publish_cids("y", cids("y%d" % i, 5), provider="p%d" % i, timeout=1, check=False)
    good = c.members[0]
    for m in c.members if CONTROL or emptied else [good]:
        m.stop(), m.wipe()
    os.rename(good.dir + ".new", good.dir)
    [m.start() for m in c.members if not m.running()]
    time.sleep(15)
    if not (CONTROL or emptied):
        why, (_, absent, _) = good.why(), c.tally(new)
        if "have diverged" not in why or absent:
            return True, "%s: beside the others, %d of 5 are absent, and the newer disk's member says: %s" % (MODE, absent, why)
        [m.stop() for m in c.members[1:]]
        [(m.wipe(), m.start()) for m in c.members[1:]]
        time.sleep(15)
    acknowledged = c.publish_cids("z", cids("z", 5), timeout=10, check=False)
    found, panics = c.tally(new)[0], sum(m.logged("panic:") for m in c.members)
    say("the newer disk is at", good.mesh, "; status:", *(c.problems() or ["Healthy"])[:3])
    return not acknowledged or found < 5, "%s: acknowledged %s, %d of 5 found, %d members panicked" % (MODE, acknowledged, found, panics)


main(scenario)
