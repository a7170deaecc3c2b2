#!/usr/bin/env python3
"""With every member's disk full, restarts of members leave no leader, and then one node's restart fails all lookups (C19, C9).

The members' disks are filled. STEPS (default "follower,leader") names the members that are restarted, one at a time, 10 s apart.
If a leader is left, lookups survive the restart of one node that follows. Freeing the disks must cure it.
CONTROL=1 leaves the disks with room.
"""

import os
import subprocess
import time
import hx

hx.private_namespaces()


def scenario(c):
    c.plan()
    for m in c.members:
        c.small_disk(m, 160)
    c.start()
    content = hx.cids("content", 200)
    c.must_publish("content", content)
    if not hx.CONTROL:
        for m in c.members:
            subprocess.run("cat /dev/zero > %s/filler" % m.dir, shell=True, capture_output=True)
    hx.say("acknowledged on those disks:", c.publish("more", hx.cids("more", 100000), timeout=6))
    for step in os.environ.get("STEPS", "follower,leader").split(","):
        try:
            leader = c.leader()
        except hx.SetupFailed:
            break
        m = leader if step == "leader" else next(m for m in c.members if m is not leader)
        m.stop(), m.start()
        time.sleep(10)
        hx.say("restarted the", step, "; running:", m.running(), "; /ready:", hx.get(m.url + "/ready"), "; its log:", m.tail(1)[-160:])
    led = hx.wait("", lambda: c.admin("status")[0] != 2, 30, needed=False)
    hx.say("a leader:", led, "; status:", c.admin("status")[1][:400] if not led else c.problems(), "; lookups:", c.count(content))
    c.nodes[0].stop(), c.nodes[0].start()
    time.sleep(8)
    got = c.count(content)
    hx.say("after one node's restart (found, absent, failed):", got)
    for m in c.members:
        subprocess.run(["rm", "-f", m.dir + "/filler"])
    hx.say("healthy once there is room:", hx.wait("", c.healthy, 30, needed=False))
    return not led or got[0] != 200, "%s; after one node's restart, %d of 200 lookups fail" % ("a leader" if led else "no leader", 200 - got[0])


hx.main(scenario)
