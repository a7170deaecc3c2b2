#!/usr/bin/env python3
"""A leader whose link passes small packets and drops large ones keeps the lead, and nothing is acknowledged (C9, C19).

This is an MTU black hole at one machine. Packets over 1,400 bytes that the leader sends are dropped (WAY=both: also those that it is sent).
CONTROL=1 drops all of the leader's packets, a worse fault, and acknowledgements resume in seconds.
"""

import os
import subprocess
import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    c.plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    content = cids("content", 200)
    c.publish_cids("content", content)
    leader = c.leader()
    size = 0 if CONTROL else 1400
    rules = "meta skgid %d meta length > %d drop\n" % (leader.gid, size)
    if os.environ.get("WAY") == "both":
        rules += "tcp dport %d meta length > %d drop\n" % (leader.mesh_port, size)
    c.nft("table inet hole { chain out { type filter hook output priority 0;\n" + rules + "}\n}\n")
    began, leaders = time.time(), [m.logged("the catalog has a leader") for m in c.members]
    acknowledged = c.publish_cids("more", cids("more", 5000), timeout=75, check=False)
    took = time.time() - began
    changes = [m.logged("the catalog has a leader") - n for m, n in zip(c.members, leaders)]
    say("acknowledged:", acknowledged, "after %.1f s; new leaders seen by each member:" % took, changes, "; lookups:", c.tally(content))
    say("status:", c.admin("status", check=False).text[:500])
    if not acknowledged:
        leader.kill()
        began = time.time()
        say("after killing the leader:", c.publish_cids("", timeout=40, check=False), "in %.1f s" % (time.time() - began))
    return not acknowledged, "%s after %.0f s" % ("acknowledged" if acknowledged else "nothing acknowledged", took)


main(scenario)
