#!/usr/bin/env python3
"""A group that joined after the backup, and is left running through a restore, answers from the past for up to 35 s (C7).

The restore is made on just the processes that the backup lists, and the members have new addresses. Then a removal is acknowledged.
SIGN=orders makes a second backup after `group add`, so that admin/orders has the group. SIGN=nodes starts new nodes under its names.
CONTROL=1 stops the group first, as step 1 of the manual says.
"""

import os
import subprocess
import hx

hx.private_namespaces()
SIGN = os.environ.get("SIGN")


def scenario(c):
    c.plan().start()
    old = hx.cids("old", 200)
    c.must_publish("old", old)
    backup = os.path.join(c.root, "backup")
    c.must("catalog", "backup", backup)
    first = list(c.nodes)
    late = [c.node().start() for _ in range(3)]
    hx.wait("group add", lambda: c.admin("group", "add", "--wait")[0] == 0, 60)
    hx.wait("Healthy", c.healthy, 60)
    if SIGN == "orders":
        c.must("catalog", "backup", backup + "-lost")
    for p in c.members + c.workers + first + (late if hx.CONTROL else []):
        p.kill()
    for p in c.members + first:
        p.wipe()
    for m in c.members:
        m.new_address()
    subprocess.run(
        [hx.HUSHDEX, "catalog", "restore", backup, "--dir", c.members[0].dir, "--reindex", "--keep", os.path.join(c.credentials, "admin", "orders")],
        check=True,
        capture_output=True,
    )
    c.nodes = first + [c.add("node", n.name, n.flags) for n in late if SIGN == "nodes"]
    for p in c.members + c.nodes + c.workers:
        p.start()
    hx.wait("the worker", c.workers[0].ready, 30)
    c.must_publish("old", flags=["--remove"], timeout=90)
    shown = c.count(old, nodes=late)[0]
    return shown > 0, "once their removal is acknowledged, the later group shows %d of 200 hashes" % shown


hx.main(scenario)
