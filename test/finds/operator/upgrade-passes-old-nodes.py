#!/usr/bin/env python3
"""An upgrade must not acknowledge a removal while nodes of the old release still show the content.

From f9691e9, copies of one group's folders are upgraded at new addresses, and the group itself is left running.
FROM=202b94c: the group is left running until 50 s after the removal, and then upgraded in place. That release answers without end.
CONTROL=1 upgrades every node in place.
"""

import os
import time
from rig import *

private_namespaces()
ENDLESS = os.environ.get("FROM") == "202b94c"
OLD = os.environ["OLD_BIN_202B94C"] if ENDLESS else os.environ["OLD_BIN_F9691E9"]


def scenario():
    c = Cluster()
    new, c.program = c.program, os.path.join(OLD, "hushdex")
    c.plan(nodes=6, cache=64, patience=90, own_gids=True).start().await_healthy()
    content = cids("old", 200)
    c.publish_cids("old", content)
    time.sleep(3)
    names = [n["name"] for n in c.status()["map"]["groups"][0]["nodes"]]
    left = [n for n in c.nodes if n.name in names and not CONTROL]
    upgraded = [p for p in c.procs if p not in left]
    for p in upgraded:
        p.kill()
    for n in [] if ENDLESS else left:
        upgraded.append(c.add("node", n.flags, name=n.name))
        n.snapshot(upgraded[-1].dir)
    old, c.program = c.program, new
    for p in upgraded:
        p.start()
    wait("the worker", c.workers[0].ready, 30)
    began = time.time()
    acknowledged = c.publish_cids("old", flags=["--remove"], timeout=50, check=False)
    c.program = old
    shown = c.tally(content, via=left)[0] if acknowledged and left else 0
    c.program = new
    if not acknowledged:
        for n in left:
            n.kill(), n.start()
        c.publish_cids("", timeout=20)
    return shown > 0, "the removal took %.0f s, and old nodes then showed %d of 200 hashes" % (time.time() - began, shown)


main(scenario)
