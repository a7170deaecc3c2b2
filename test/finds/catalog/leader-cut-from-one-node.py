#!/usr/bin/env python3
"""A leader that is cut from one node, while another node of that group is down, stays leader for ever (C9, C19, B2).

Two nodes of the group are up, hear each other, and reach two of the three members, so either of those could
publish. No member asks for the lead, and nothing is acknowledged.
CONTROL=1 cuts the leader from both live nodes, which is a worse fault: then the lead moves, and all goes on.
"""

import time
import hx

hx.private_namespaces()


def scenario(c):
    c.plan().start()
    if not c.publish("first", [hx.cid("first")]):
        raise hx.SetupFailed(c.last_publish)
    c.nodes[2].kill()
    time.sleep(5)
    if not c.publish("second", [hx.cid("second")]):
        raise hx.SetupFailed(c.last_publish)
    leader = c.leader()
    for node in c.nodes[:2] if hx.CONTROL else c.nodes[:1]:
        c.cut(leader, node)
        hx.say("cut the link between the leader", leader.mesh, "and", node.name)
    began = time.time()
    acknowledged = c.publish("third", [hx.cid("third")], timeout=60)
    took = time.time() - began
    hx.say("the leader is now", c.leader().mesh, "; status:", c.problems())
    if acknowledged:
        return False, "acknowledged %.1f s after the cut" % took
    leader.kill()
    began = time.time()
    cured = c.publish(None, timeout=30)
    hx.say("after killing that leader: acknowledged =", cured, "in %.1f s" % (time.time() - began))
    return True, "nothing was acknowledged for %.0f s, and the leader kept the lead" % took


hx.main(scenario)
