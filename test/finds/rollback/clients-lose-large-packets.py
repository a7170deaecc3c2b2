#!/usr/bin/env python3
"""Packets over 1,400 bytes are lost between the leader and only the worker, and nothing is acknowledged (C9, C19).

The members reach each other, so the leader stays. WHO=nodes harms the nodes' links to it instead. WAY=there or WAY=back loses only
what goes to the leader, or comes from it. CONTROL=1 drops all packets on those links, a worse fault.
"""

import os
import subprocess
import time
from rig import *

private_namespaces()
WAY = os.environ.get("WAY", "both")


def scenario():
    c = Cluster()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    c.plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    content = cids("content", 200)
    c.publish_cids("content", content)
    leader, size = c.leader(), 0 if CONTROL else 1400
    rules = []
    for p in getattr(c, os.environ.get("WHO", "workers")):
        rules += ["meta skgid %d tcp dport %d ct mark set 1" % (a.gid, b.mesh_port) for a, b in ((p, leader), (leader, p))]
    if WAY != "back":
        rules.append("ct mark != 0 meta skgid != %d meta length > %d drop" % (leader.gid, size))
    if WAY != "there":
        rules.append("ct mark != 0 meta skgid %d meta length > %d drop" % (leader.gid, size))
    c.nft("table inet hole { chain out { type filter hook output priority 0;\n" + "\n".join(rules) + "\n}\n}\n")
    took = []
    for i in range(6):
        began = time.time()
        if not c.publish_cids("more-%d" % i, cids("more-%d" % i, 5000), timeout=30, check=False):
            say("status:", c.problems() or "Healthy")
            return True, "advertisement %d was not acknowledged in 30 s" % (i + 1)
        took.append(round(time.time() - began))
        time.sleep(4)
    found = c.tally(content)[0]
    return found < 200, "acknowledged after %s s, and %d of 200 hashes are found" % (took, found)


main(scenario)
