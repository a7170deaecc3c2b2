#!/usr/bin/env python3
"""A leader that is cut from one node, while another node of that group is down, stays leader for ever (C9, C19, B2).

Two nodes of the group are up, hear each other, and reach two of the three members, so either of those could
publish. No member asks for the lead, and nothing is acknowledged.
CONTROL=1 cuts the leader from both live nodes, which is a worse fault: then the lead moves, and all goes on.
"""

import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    if not c.publish_cids("first", [cid_of("first")], check=False):
        raise SetupFailed(c.last_publish)
    c.nodes[2].kill()
    time.sleep(5)
    if not c.publish_cids("second", [cid_of("second")], check=False):
        raise SetupFailed(c.last_publish)
    leader = c.leader()
    for node in c.nodes[:2] if CONTROL else c.nodes[:1]:
        c.cut(leader, node)
        say("cut the link between the leader", leader.mesh, "and", node.name)
    began = time.time()
    acknowledged = c.publish_cids("third", [cid_of("third")], timeout=60, check=False)
    took = time.time() - began
    say("the leader is now", c.leader().mesh, "; status:", c.problems())
    if acknowledged:
        return False, "acknowledged %.1f s after the cut" % took
    leader.kill()
    began = time.time()
    cured = c.publish_cids(None, timeout=30, check=False)
    say("after killing that leader: acknowledged =", cured, "in %.1f s" % (time.time() - began))
    return True, "nothing was acknowledged for %.0f s, and the leader kept the lead" % took


main(scenario)
