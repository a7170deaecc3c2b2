#!/usr/bin/env python3
"""The death of one node of a Healthy group stops all acknowledgements for over 30 s, if its two peers were moved just before (C9).

node-1 is killed and started elsewhere (same name, empty folder, new address), and status becomes Healthy. So is node-2. Then node-3 dies.
Only one node is ever harmed at a time. CONTROL=1 restarts the first two in place.
"""

import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    c.publish_cids("old", cids("old", 50))
    for n in c.nodes[:2]:
        n.kill()
        p = (n if CONTROL else c.add("node", n.flags, name=n.name)).start()
        wait("Healthy", lambda: p.ready() and c.healthy(), 60)
    c.nodes[2].kill()
    began = time.time()
    c.publish_cids("new", cids("new", 50), timeout=70)
    took = time.time() - began
    return took > 15, "with one node down, an acknowledgement took %.0f s" % took


main(scenario)
