#!/usr/bin/env python3
"""A running worker does not learn the catalog's new members (O7, C9, B2).

Two of three members are replaced with `catalog replace`, and the cluster is Healthy. Then the leader, one
member of three, dies. The other two elect a leader and the nodes follow it, but the worker never finds it,
so nothing is acknowledged any more.
CONTROL=1 restarts the worker with the new list before the leader dies.
"""

import time
from rig import *


def scenario():
    c = Cluster().plan(cache=64, patience=90).start().await_healthy()
    if not c.publish_cids("first", [cid_of("first")], check=False):
        raise SetupFailed(c.last_publish)
    leader = c.leader()
    for old in [m for m in c.members if m is not leader]:
        new = c.add_member()
        members = [new if m is old else m for m in c.members]
        new.start(catalog=c.catalog(members))
        say(c.admin("catalog", "replace", old.mesh, new.mesh).text)
        c.members = members
        old.stop()
        wait("Healthy", c.healthy, 30)
    if CONTROL:
        c.workers[0].stop()
        c.workers[0].start()
        wait("Healthy", c.healthy, 30)
    if not c.publish_cids("second", [cid_of("second")], check=False) or c.leader() is not leader:
        raise SetupFailed("the replacement did not go smoothly: " + c.last_publish)
    say("Healthy, and acknowledging; killing the leader", leader.mesh)
    leader.kill()
    time.sleep(4)
    say("the new leader is", c.leader().mesh, "; lookups (found, absent, failed):", c.tally([cid_of("second")]))
    began = time.time()
    acknowledged = False
    while not acknowledged and time.time() - began < 60:
        acknowledged = c.publish_cids("third", [cid_of("third")], timeout=20, check=False)
    say("publish:", c.last_publish.splitlines()[-1])
    say("worker's /ready:", c.workers[0].why())
    say("status:", c.problems())
    if acknowledged:
        return False, "acknowledged %.1f s after it was announced" % (time.time() - began)
    return True, "with 2 of 3 members up and a leader, nothing was acknowledged in %.0f s" % (time.time() - began)


main(scenario)
