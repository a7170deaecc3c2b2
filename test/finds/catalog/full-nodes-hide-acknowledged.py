#!/usr/bin/env python3
"""Nodes whose flush fails for lack of space go on acknowledging what they then cannot answer (C16, B1, C1).

The three nodes' disks have room for small writes to the log but not for a flush. Two minutes later a provider
changes its address. That is acknowledged, and from then on every lookup of its content fails.
CONTROL=1 leaves the disks with room.
"""

import os
import time
from rig import *

private_namespaces()


def leave_free(node, mib):
    disk = os.statvfs(node.dir)
    with open(os.path.join(node.dir, "filler"), "wb") as f:
        os.posix_fallocate(f.fileno(), 0, disk.f_bavail * disk.f_frsize - mib * 2**20)


def scenario():
    c = Cluster().plan(cache=64, patience=90, own_gids=True)
    for n in c.nodes:
        c.small_disk(n, 64)
    c.start().await_healthy()
    old = [cid_of("old%d" % i) for i in range(20000)]
    other = [cid_of("other%d" % i) for i in range(20000)]
    if not c.publish_cids("old", old, check=False) or not c.publish_cids("other", other, provider="bystander", check=False):
        raise SetupFailed(c.last_publish)
    time.sleep(6)
    if not CONTROL:
        for n in c.nodes:
            leave_free(n, 5)
    if not c.publish_cids("large", [cid_of("large%d" % i) for i in range(100000)], check=False):
        raise SetupFailed(c.last_publish)
    time.sleep(6)
    say("status:", c.problems())
    say("(found, absent, failed) of 200 old hashes:", c.tally(old[:200]))
    time.sleep(118)
    say("two minutes later:", c.tally(old[:200]))
    if not c.publish_cids("new", [cid_of("new")], addr="/dns4/moved.example.org/tcp/4001", check=False):
        return False, "the change was not acknowledged, and lookups give %s" % (c.tally(old[:200]),)
    acknowledged = time.time()
    say("acknowledged: one new hash, and a new address")
    while True:
        new, before, bystander = c.tally([cid_of("new")]), c.tally(old[:200]), c.tally(other[:200])
        say("the new hash:", new, " its old hashes:", before, " another provider's:", bystander)
        if new[0] == 1 and before[0] == 200:
            return False, "lookups show the acknowledged change"
        if time.time() - acknowledged > 60:
            say("/ready:", [n.why() for n in c.nodes], "; find says:", c.find([cid_of("new")]))
            return True, "60 s after an acknowledgement its hash cannot be looked up, nor %d of 200 older ones, nor %d of 200 of another provider" % (
                before[2],
                bystander[2],
            )
        time.sleep(8)


main(scenario)
