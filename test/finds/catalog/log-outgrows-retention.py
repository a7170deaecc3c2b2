#!/usr/bin/env python3
"""While one member is down, the others' logs grow to 8 times --log-retention, and fill disks sized by the manual (L11, C9).

The manual says that the log takes at most --log-retention and a reserve of 32 MiB. Members here have
--log-retention 16 on disks of 128 MiB. One member dies, and ordinary ingestion goes on.
CONTROL=1 leaves all three members up.
"""

import os
import time
from rig import *

private_namespaces()
RETENTION, DISK = 16, 128


def log_mib(member):
    folder = os.path.join(member.dir, "log")
    total = 0
    for name in os.listdir(folder):
        try:
            total += os.stat(os.path.join(folder, name)).st_blocks * 512
        except OSError:
            pass
    return total / 2**20


def scenario():
    c = Cluster().plan(member_flags=["--log-retention", str(RETENTION)], cache=64, patience=90, own_gids=True)
    for m in c.members:
        c.small_disk(m, DISK)
    c.start().await_healthy()
    leader = c.leader()
    if not CONTROL:
        next(m for m in c.members if m is not leader).kill()
    most = 0
    for i in range(45):
        acknowledged = c.publish_cids("c%d" % i, [cid_of("%d/%d" % (i, j)) for j in range(100000)], timeout=30, check=False)
        size = log_mib(leader)
        most = max(most, size)
        if i % 5 == 4 or not acknowledged:
            say("%d00,000 hashes: the leader's log takes %.0f MiB" % (i + 1, size))
        if not acknowledged:
            say("status:", c.problems())
            return True, "the log reached %.0f MiB with --log-retention %d, filled a disk of %d MiB, and ingestion stopped" % (most, RETENTION, DISK)
        time.sleep(0.5)
    return most > 2 * RETENTION + 32, "the log took at most %.0f MiB with --log-retention %d" % (most, RETENTION)


main(scenario)
