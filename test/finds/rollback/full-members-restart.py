#!/usr/bin/env python3
"""With every member's disk full, restarts of members leave no leader, and then one node's restart fails all lookups (C19, C9).

The members' disks are filled. STEPS (default "follower,leader") names the members that are restarted, one at a time, 10 s apart.
If a leader is left, lookups survive the restart of one node that follows. Freeing the disks must cure it.
CONTROL=1 leaves the disks with room.
"""

import os
import subprocess
import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(cache=64, patience=90, own_gids=True)
    for m in c.members:
        c.small_disk(m, 160)
    c.start().await_healthy()
    content = cids("content", 200)
    c.publish_cids("content", content)
    if not CONTROL:
        for m in c.members:
            subprocess.run("cat /dev/zero > %s/filler" % m.dir, shell=True, capture_output=True)
    say("acknowledged on those disks:", c.publish_cids("more", cids("more", 100000), timeout=6, check=False))
    for step in os.environ.get("STEPS", "follower,leader").split(","):
        try:
            leader = c.leader()
        except SetupFailed:
            break
        m = leader if step == "leader" else next(m for m in c.members if m is not leader)
        m.stop(), m.start()
        time.sleep(10)
        say("restarted the", step, "; running:", m.running(), "; /ready:", fetch(m.url + "/ready", timeout=2), "; its log:", m.tail(1)[-160:])
    led = wait("", lambda: c.admin("status", check=False).returncode != 2, 30, needed=False)
    say("a leader:", led, "; status:", c.admin("status", check=False).text[:400] if not led else c.problems(), "; lookups:", c.tally(content))
    c.nodes[0].stop(), c.nodes[0].start()
    time.sleep(8)
    got = c.tally(content)
    say("after one node's restart (found, absent, failed):", got)
    for m in c.members:
        subprocess.run(["rm", "-f", m.dir + "/filler"])
    say("healthy once there is room:", wait("", c.healthy, 30, needed=False))
    return not led or got[0] != 200, "%s; after one node's restart, %d of 200 lookups fail" % ("a leader" if led else "no leader", 200 - got[0])


main(scenario)
