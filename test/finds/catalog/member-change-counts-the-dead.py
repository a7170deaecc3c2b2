#!/usr/bin/env python3
"""`catalog replace` is accepted although it leaves no live majority, if a member died in the last 4 s (O7).

One follower is killed. Two seconds later the other follower is replaced. Its removal commits, which leaves the leader
and the dead member, so the catalog stops until that very member is back.
CONTROL=1 waits 6 s, and the order is refused.
FULL=1 (needs root) fills that follower's disk instead of killing it, which needs no haste. Its control leaves out the order.
"""

import os
import time
from rig import *

FULL = os.environ.get("FULL") == "1"
if FULL:
    private_namespaces()


def fill(c, member):
    disk = os.statvfs(member.dir)
    with open(os.path.join(member.dir, "filler"), "wb") as f:
        os.posix_fallocate(f.fileno(), 0, disk.f_bavail * disk.f_frsize)
    if not c.publish_cids("large", [cid_of(str(i)) for i in range(100000)], check=False):
        raise SetupFailed(c.last_publish)
    wait("the member to find its disk full", lambda: "cannot write" in member.why(), 10)
    time.sleep(6)


def scenario():
    c = Cluster().plan(cache=64, patience=90, own_gids=True)
    for m in c.members if FULL else []:
        c.small_disk(m, 128)
    c.start().await_healthy()
    if not c.publish_cids("first", [cid_of("first")], check=False):
        raise SetupFailed(c.last_publish)
    leader = c.leader()
    dead, old = (m for m in c.members if m is not leader)
    new = c.add_member()
    new.start(catalog=c.catalog([leader, dead, new]))
    time.sleep(1)
    if FULL:
        fill(c, dead)
    else:
        dead.kill()
        time.sleep(6 if CONTROL else 2)
    if not (FULL and CONTROL):
        say("catalog replace:", c.admin("catalog", "replace", old.mesh, new.mesh, check=False).outcome)
    if wait("", lambda: c.publish_cids("second", [cid_of("second")], timeout=10, check=False), 30, needed=False):
        return False, "the catalog goes on"
    say("status:", c.admin("status", check=False).text.splitlines()[:3])
    return True, "three sound members run, and nothing has been acknowledged for 30 s"


main(scenario)
