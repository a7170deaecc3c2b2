#!/usr/bin/env python3
"""Nodes that were refilled accept a catalog that was rolled back, and then answer wrongly (C4, C1, C7, O10).

Two nodes get empty folders, one after the other, and refill from their group. They lose nothing: both hold every change.
But their marks have no epoch and no digest until the next feed. The catalog is then rolled back whole (MODE=disks, the
default) or restored from an older backup without --reindex (MODE=restore). Once new steps have taken its head past the nodes'
position, the two vouch for it, and skip the steps before that position, which are acknowledged all the same.
REFILLED=1 refills one node only. Status then calls the other two foreign, and the script empties them, as status says.
CONTROL=1 has one more advertisement follow the refill, so that the marks have an epoch: the nodes refuse the catalog.
"""

import os
import subprocess
import time
from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "disks")
REFILLED = int(os.environ.get("REFILLED", "2"))


def scenario():
    c = Cluster().plan(member_flags=["--log-retention", "1"], cache=64, patience=90, own_gids=True).start().await_healthy()
    for i in range(3):  # the log's start is trimmed, as in any cluster that has run for a while
        c.publish_cids("base-%d" % i, cids("base-%d" % i, 300000), provider="base", timeout=60)
    old = cids("old", 100)
    c.publish_cids("old", old, provider="old")
    time.sleep(2)
    backup = os.path.join(c.root, "backup")
    c.admin("catalog", "backup", backup)
    for m in c.members:
        m.snapshot(m.dir + ".old")
    between = cids("between", 100)
    for i in range(6):
        c.publish_cids("between-%d" % i, between[i::6], provider="between")
    for n in c.nodes[:REFILLED]:
        n.kill(), n.wipe(), n.start()
        wait("the refill", lambda: n.ready() and c.healthy(), 30)
    if CONTROL:
        c.publish_cids("more", cids("more", 10), provider="between")
    say("refilled by a copy of the records:", [n.logged("copying from another") for n in c.nodes])
    if not all(n.logged("copying from another") for n in c.nodes[:REFILLED]):
        raise SetupFailed("the nodes refilled from the log")
    for p in c.members + c.workers:
        p.kill()
    for m in c.members:
        m.wipe()
        if MODE == "disks":
            os.rename(m.dir + ".old", m.dir)
    if MODE == "restore":
        subprocess.run(
            [HUSHDEX, "catalog", "restore", backup, "--dir", c.members[0].dir, "--keep", os.path.join(c.credentials, "admin", "orders")],
            check=True,
            capture_output=True,
        )
    time.sleep(3)
    for p in c.members + c.workers:
        p.start()
    wait("the worker", c.workers[0].ready, 30)
    time.sleep(2)
    say("at first:", [n.why()[:45] for n in c.nodes])
    c.publish_cids("old", provider="old", flags=["--remove"], timeout=2, check=False)
    later = {"later-%d" % i: cids("later-%d" % i, 100) for i in range(12)}
    for name, content in later.items():
        c.publish_cids(name, content, provider=name, timeout=2, check=False)
    say("after twelve advertisements:", [n.why()[:45] for n in c.nodes])
    if REFILLED == 1 and "contradicts" not in c.nodes[0].why():
        say("status:", c.problems())
        for n in c.nodes[1:]:
            n.kill(), n.wipe(), n.start()
        wait("", c.healthy, 30, needed=False)
    absent = total = 0
    for name, content in later.items():
        acknowledged = c.publish_cids("", provider=name, timeout=2, check=False)
        got = c.tally(content) if acknowledged else None
        say(name, "acknowledged; (found, absent, failed): %s" % (got,) if acknowledged else "not acknowledged")
        if acknowledged:
            absent, total = absent + got[1], total + 100
    shown = c.tally(old)[0] if c.publish_cids("", provider="old", timeout=2, check=False) else 0
    say("what was acknowledged before the rollback:", c.tally(between), {l.get("error") for l in c.find(between)})
    say("status:", c.problems() or "Healthy")
    return absent + shown > 0, "%s: %d of %d hashes acknowledged after the rollback read as absent, and %d of 100 removed ones show" % (
        MODE,
        absent,
        total,
        shown,
    )


main(scenario)
