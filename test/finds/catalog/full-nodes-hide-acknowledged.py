#!/usr/bin/env python3
"""Nodes whose flush fails for lack of space go on acknowledging what they then cannot answer (C16, B1, C1).

The three nodes' disks have room for small writes to the log but not for a flush. Two minutes later a provider
changes its address. That is acknowledged, and from then on every lookup of its content fails.
CONTROL=1 leaves the disks with room.
"""

import os
import time
import hx

hx.private_namespaces()


def leave_free(node, mib):
    disk = os.statvfs(node.dir)
    with open(os.path.join(node.dir, "filler"), "wb") as f:
        os.posix_fallocate(f.fileno(), 0, disk.f_bavail * disk.f_frsize - mib * 2**20)


def scenario(c):
    c.plan()
    for n in c.nodes:
        c.small_disk(n, 64)
    c.start()
    old = [hx.cid("old%d" % i) for i in range(20000)]
    other = [hx.cid("other%d" % i) for i in range(20000)]
    if not c.publish("old", old) or not c.publish("other", other, provider="bystander"):
        raise hx.SetupFailed(c.last_publish)
    time.sleep(6)
    if not hx.CONTROL:
        for n in c.nodes:
            leave_free(n, 5)
    if not c.publish("large", [hx.cid("large%d" % i) for i in range(100000)]):
        raise hx.SetupFailed(c.last_publish)
    time.sleep(6)
    hx.say("status:", c.problems())
    hx.say("(found, absent, failed) of 200 old hashes:", c.count(old[:200]))
    time.sleep(118)
    hx.say("two minutes later:", c.count(old[:200]))
    if not c.publish("new", [hx.cid("new")], addr="/dns4/moved.example.org/tcp/4001"):
        return False, "the change was not acknowledged, and lookups give %s" % (c.count(old[:200]),)
    acknowledged = time.time()
    hx.say("acknowledged: one new hash, and a new address")
    while True:
        new, before, bystander = c.count([hx.cid("new")]), c.count(old[:200]), c.count(other[:200])
        hx.say("the new hash:", new, " its old hashes:", before, " another provider's:", bystander)
        if new[0] == 1 and before[0] == 200:
            return False, "lookups show the acknowledged change"
        if time.time() - acknowledged > 60:
            hx.say("/ready:", [n.why() for n in c.nodes], "; find says:", c.find([hx.cid("new")]))
            return True, "60 s after an acknowledgement its hash cannot be looked up, nor %d of 200 older ones, nor %d of 200 of another provider" % (
                before[2],
                bystander[2],
            )
        time.sleep(8)


hx.main(scenario)
