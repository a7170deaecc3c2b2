#!/usr/bin/env python3
"""Nodes that refuse a rolled-back catalog accept it after 16 more changes of leader, and then answer wrongly (C4, C1, C7).

No node loses or copies anything. The catalog is rolled back whole, and all nodes refuse it. Its leader is then restarted again
and again while providers go on announcing. The catalog keeps 16 epochs, and takes a position older than those for agreement.
The nodes then skip the steps before their position, which are acknowledged all the same.
The nodes are restarted with the catalog, and so have no digest (RESTART_NODES=0 leaves that out).
CONTROL=1 has the same advertisements and only 8 changes of leader: the nodes go on refusing.
"""

import os
import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    c.publish_cids("base", cids("base", 1000), provider="base")
    time.sleep(1)
    for m in c.members:
        m.snapshot(m.dir + ".old")
    between = cids("between", 100)
    for i in range(5):
        c.publish_cids("between-%d" % i, between[i::5], provider="between")
    time.sleep(6)
    restarted = c.members + c.workers + (c.nodes if os.environ.get("RESTART_NODES", "1") == "1" else [])
    for p in restarted:
        p.stop() if p in c.nodes else p.kill()
    for m in c.members:
        m.wipe(), os.rename(m.dir + ".old", m.dir)
    time.sleep(3)
    for p in restarted:
        p.start()
    wait("the worker", c.workers[0].ready, 30)
    wait("the nodes to refuse", lambda: all("contradicts" in n.why() for n in c.nodes), 15)
    later, changes = {}, 0
    for i in range(28):
        name = "later-%d" % i
        later[name] = cids(name, 100)
        c.publish_cids(name, later[name], provider=name, timeout=1, check=False)
        if any(n.ready() for n in c.nodes):
            break
        if i >= 5 and not (CONTROL and changes == 8):
            leader = c.leader()
            leader.stop(), leader.start()
            wait("the member", leader.ready, 30)
            changes += 1
    time.sleep(4)
    say("after", changes, "changes of leader:", [n.why()[:45] for n in c.nodes])
    absent = total = 0
    for name, content in list(later.items())[:8]:
        if c.publish_cids("", provider=name, timeout=2, check=False):
            got = c.tally(content)
            say(name, "acknowledged; (found, absent, failed):", got)
            absent, total = absent + got[1], total + 100
    say("what was acknowledged before the rollback:", c.tally(between), "; status:", c.problems() or "Healthy")
    return absent > 0, "after %d changes of leader, %d of %d hashes acknowledged since the rollback read as absent" % (changes, absent, total)


main(scenario)
