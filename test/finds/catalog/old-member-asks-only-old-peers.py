#!/usr/bin/env python3
"""A member whose disk is from before both of its peers were replaced waits for them for ever (C19).

It is started with the present --catalog list, and the leader sends it heartbeats, but it asks only the members
that its table names. One earlier `catalog replace` is needed, so that its table has a list.
CONTROL=1 restarts it with its present disk.
"""

import shutil
import time
from rig import *


def replace(c, old):
    new = c.add_member()
    members = [new if m is old else m for m in c.members]
    new.start(catalog=c.catalog(members))
    wait("the replacement", lambda: c.admin("catalog", "replace", old.mesh, new.mesh, check=False).returncode == 0, 20)
    c.members = members
    old.stop()
    c.workers[0].stop()
    c.workers[0].start()
    wait("Healthy", c.healthy, 30)


def scenario():
    c = Cluster().plan(cache=64, patience=90).start().await_healthy()
    kept = c.members[0]
    replace(c, c.members[1])
    if not c.publish_cids("first", [cid_of("first")], check=False):
        raise SetupFailed(c.last_publish)
    kept.stop()
    shutil.copytree(kept.dir, kept.dir + ".old")
    kept.start()
    wait("Healthy", c.healthy, 30)
    for old in c.members[1:]:
        replace(c, old)
    kept.kill()
    if not CONTROL:
        kept.wipe()
        shutil.copytree(kept.dir + ".old", kept.dir)
    time.sleep(3)
    kept.start()
    if wait("", kept.ready, 60, needed=False):
        return False, "the member caught up"
    say("the members are", c.catalog(), "; status:", c.problems())
    return True, "after 60 s its /ready says: " + kept.why()


main(scenario)
