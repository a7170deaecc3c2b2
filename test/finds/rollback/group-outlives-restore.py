#!/usr/bin/env python3
"""A group that is left running through `catalog restore --reindex` answers from the past without end (B1, B4, B6).

No link is cut: the restored members have new addresses, which the manual allows. New nodes take the old names, the catalog
is opened, and an addition and a removal are acknowledged. 65 s later the old nodes deny the first and show the second.
CONTROL=1 stops the old nodes first, as step 1 of the manual says.
"""

import os
import subprocess
import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    old, new = cids("old", 200), cids("new", 200)
    c.publish_cids("old", old)
    backup = os.path.join(c.root, "backup")
    c.admin("catalog", "backup", backup)
    first = list(c.nodes)
    for p in c.members + c.workers + (first if CONTROL else []):
        p.kill()
    for m in c.members:
        m.wipe(), m.new_address()
    subprocess.run(
        [HUSHDEX, "catalog", "restore", backup, "--dir", c.members[0].dir, "--reindex", "--keep", os.path.join(c.credentials, "admin", "orders")],
        check=True,
        capture_output=True,
    )
    c.nodes = [c.add("node", n.flags, name=n.name) for n in first]
    for p in c.members + c.nodes + c.workers:
        p.start()
    wait("the worker", c.workers[0].ready, 30)
    c.publish_cids("", timeout=15, check=False)  # serves the chain again
    wait("catalog open", lambda: c.admin("catalog", "open", check=False).returncode == 0 or c.publish_cids("", timeout=3, check=False) and False, 40)
    c.publish_cids("new", new)
    c.publish_cids("old", flags=["--remove"])
    say("at the new nodes (found, absent, failed): added", c.tally(new), "removed", c.tally(old))
    time.sleep(65)
    added, removed = c.tally(new, via=first), c.tally(old, via=first)
    say("65 s later at the old URLs: added", added, "removed", removed, "; /ready:", [n.why()[:30] for n in first], "; status:", c.problems() or "Healthy")
    return added[1] + removed[0] > 0, "after 65 s, %d of 200 acknowledged hashes read as absent, and %d of 200 removed ones show" % (added[1], removed[0])


main(scenario)
