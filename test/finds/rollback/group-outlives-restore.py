#!/usr/bin/env python3
"""A group that is left running through `catalog restore --reindex` answers from the past without end (B1, B4, B6).

No link is cut: the restored members have new addresses, which the manual allows. New nodes take the old names, the catalog
is opened, and an addition and a removal are acknowledged. 65 s later the old nodes deny the first and show the second.
CONTROL=1 stops the old nodes first, as step 1 of the manual says.
"""

import os
import subprocess
import time
import hx

hx.private_namespaces()


def scenario(c):
    c.plan().start()
    old, new = hx.cids("old", 200), hx.cids("new", 200)
    c.must_publish("old", old)
    backup = os.path.join(c.root, "backup")
    c.must("catalog", "backup", backup)
    first = list(c.nodes)
    for p in c.members + c.workers + (first if hx.CONTROL else []):
        p.kill()
    for m in c.members:
        m.wipe(), m.new_address()
    subprocess.run(
        [hx.HUSHDEX, "catalog", "restore", backup, "--dir", c.members[0].dir, "--reindex", "--keep", os.path.join(c.credentials, "admin", "orders")],
        check=True,
        capture_output=True,
    )
    c.nodes = [c.add("node", n.name, n.flags) for n in first]
    for p in c.members + c.nodes + c.workers:
        p.start()
    hx.wait("the worker", c.workers[0].ready, 30)
    c.publish("", timeout=15)  # serves the chain again
    hx.wait("catalog open", lambda: c.admin("catalog", "open")[0] == 0 or c.publish("", timeout=3) and False, 40)
    c.must_publish("new", new)
    c.must_publish("old", flags=["--remove"])
    hx.say("at the new nodes (found, absent, failed): added", c.count(new), "removed", c.count(old))
    time.sleep(65)
    added, removed = c.count(new, nodes=first), c.count(old, nodes=first)
    hx.say("65 s later at the old URLs: added", added, "removed", removed, "; /ready:", [n.why()[:30] for n in first], "; status:", c.problems() or "Healthy")
    return added[1] + removed[0] > 0, "after 65 s, %d of 200 acknowledged hashes read as absent, and %d of 200 removed ones show" % (added[1], removed[0])


hx.main(scenario)
