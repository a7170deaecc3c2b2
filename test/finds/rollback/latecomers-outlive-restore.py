#!/usr/bin/env python3
"""A group that joined after the backup, and is left running through a restore, answers from the past for up to 35 s (C7).

The restore is made on just the processes that the backup lists, and the members have new addresses. Then a removal is acknowledged.
SIGN=orders makes a second backup after `group add`, so that admin/orders has the group. SIGN=nodes starts new nodes under its names.
CONTROL=1 stops the group first, as step 1 of the manual says.
"""

import os
import subprocess
from rig import *

private_namespaces()
SIGN = os.environ.get("SIGN")


def scenario():
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    old = cids("old", 200)
    c.publish_cids("old", old)
    backup = os.path.join(c.root, "backup")
    c.admin("catalog", "backup", backup)
    first = list(c.nodes)
    late = [c.add_node().start() for _ in range(3)]
    wait("group add", lambda: c.admin("group", "add", "--wait", check=False).returncode == 0, 60)
    wait("Healthy", c.healthy, 60)
    if SIGN == "orders":
        c.admin("catalog", "backup", backup + "-lost")
    for p in c.members + c.workers + first + (late if CONTROL else []):
        p.kill()
    for p in c.members + first:
        p.wipe()
    for m in c.members:
        m.new_address()
    subprocess.run(
        [HUSHDEX, "catalog", "restore", backup, "--dir", c.members[0].dir, "--reindex", "--keep", os.path.join(c.credentials, "admin", "orders")],
        check=True,
        capture_output=True,
    )
    c.nodes = first + [c.add("node", n.flags, name=n.name) for n in late if SIGN == "nodes"]
    for p in c.members + c.nodes + c.workers:
        p.start()
    wait("the worker", c.workers[0].ready, 30)
    c.publish_cids("old", flags=["--remove"], timeout=90)
    shown = c.tally(old, via=late)[0]
    return shown > 0, "once their removal is acknowledged, the later group shows %d of 200 hashes" % shown


main(scenario)
