#!/usr/bin/env python3
"""All lookups stop 35 s after the leader is lost, although most members run, if one of those has an empty folder (C10, catalog.md).

One member dies, and another is started again with an empty folder. No node is touched.
CONTROL=1 restarts that member with its folder: there is no leader either, and lookups go on.
"""

import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    old = cids("old", 50)
    c.publish_cids("old", old)
    time.sleep(5)
    leader = c.leader()
    other = next(m for m in c.members if m is not leader)
    leader.kill(), other.kill()
    if not CONTROL:
        other.wipe()
    other.start()
    for _ in range(5):
        time.sleep(10)
        got = c.tally(old)
        say("(found, absent, failed)", got, "members running:", sum(m.running() for m in c.members))
    assert sum(m.running() for m in c.members) == 2
    return got[0] < 50, "after 50 s with two of three members running, %d of 50 lookups are answered" % got[0]


main(scenario)
