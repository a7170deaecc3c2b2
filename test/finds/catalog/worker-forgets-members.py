#!/usr/bin/env python3
"""A running worker does not learn the catalog's new members (O7, C9, B2).

Two of three members are replaced with `catalog replace`, and the cluster is Healthy. Then the leader, one
member of three, dies. The other two elect a leader and the nodes follow it, but the worker never finds it,
so nothing is acknowledged any more.
CONTROL=1 restarts the worker with the new list before the leader dies.
"""

import time
import hx


def scenario(c):
    c.plan().start()
    if not c.publish("first", [hx.cid("first")]):
        raise hx.SetupFailed(c.last_publish)
    leader = c.leader()
    for old in [m for m in c.members if m is not leader]:
        new = c.member()
        members = [new if m is old else m for m in c.members]
        new.start(c.catalog(members))
        hx.say(c.must("catalog", "replace", old.mesh, new.mesh))
        c.members = members
        old.stop()
        hx.wait("Healthy", c.healthy, 30)
    if hx.CONTROL:
        c.workers[0].stop()
        c.workers[0].start()
        hx.wait("Healthy", c.healthy, 30)
    if not c.publish("second", [hx.cid("second")]) or c.leader() is not leader:
        raise hx.SetupFailed("the replacement did not go smoothly: " + c.last_publish)
    hx.say("Healthy, and acknowledging; killing the leader", leader.mesh)
    leader.kill()
    time.sleep(4)
    hx.say("the new leader is", c.leader().mesh, "; lookups (found, absent, failed):", c.count([hx.cid("second")]))
    began = time.time()
    acknowledged = False
    while not acknowledged and time.time() - began < 60:
        acknowledged = c.publish("third", [hx.cid("third")], timeout=20)
    hx.say("publish:", c.last_publish.splitlines()[-1])
    hx.say("worker's /ready:", c.workers[0].why())
    hx.say("status:", c.problems())
    if acknowledged:
        return False, "acknowledged %.1f s after it was announced" % (time.time() - began)
    return True, "with 2 of 3 members up and a leader, nothing was acknowledged in %.0f s" % (time.time() - began)


hx.main(scenario)
