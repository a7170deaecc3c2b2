#!/usr/bin/env python3
"""With a long --outlast, losing the catalog and restoring it from its archive must cost no lookup, and no wait for the term.

A node restarts just before, so the panel is newer than the archive's copy of the table.
"""

import os
import subprocess
import threading
import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster()
    os.mkdir(os.path.join(c.root, "archive"))
    archive = "file://" + os.path.join(c.root, "archive")
    c.plan(member_flags=["--outlast", "15m", "--archive", archive], cache=64, patience=90, own_gids=True).start().await_healthy()
    kept, removed = cids("kept", 100), cids("removed", 100)
    c.publish_cids("kept", kept)
    c.publish_cids("removed", removed, provider="other")
    c.nodes[0].kill(), c.nodes[0].start()
    time.sleep(5)
    c.publish_cids("removed", flags=["--remove"], provider="other")
    time.sleep(1)
    done, misses = threading.Event(), []

    def read():
        while not done.wait(0.1):
            misses.append(200 - c.tally(kept)[0] - c.tally(removed)[1])

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    for m in c.members:
        m.kill(), m.wipe()
    restore = ["catalog", "restore", "--archive", archive, "--dir", c.members[0].dir, "--credentials", c.credentials]
    subprocess.run([HUSHDEX, *restore], check=True, capture_output=True)
    for m in c.members:
        m.start()
    began = time.time()
    acknowledged = c.publish_cids("new", cids("new", 100), timeout=30, check=False)
    took = time.time() - began
    done.set(), reader.join()
    verdict = "%d of %d lookups failed; acknowledged %s, after %.0f s" % (sum(misses), 200 * len(misses), acknowledged, took)
    return sum(misses) > 0 or not acknowledged, verdict


main(scenario)
