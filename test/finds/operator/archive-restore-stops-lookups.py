#!/usr/bin/env python3
"""With a long --outlast, losing the catalog and restoring it from its archive must cost no lookup, and no wait for the term.

A node restarts just before, so the panel is newer than the archive's copy of the table.
"""

import os
import subprocess
import threading
import time
import hx

hx.private_namespaces()


def scenario(c):
    os.mkdir(os.path.join(c.root, "archive"))
    archive = "file://" + os.path.join(c.root, "archive")
    c.plan(member_flags=["--outlast", "15m", "--archive", archive]).start()
    kept, removed = hx.cids("kept", 100), hx.cids("removed", 100)
    c.must_publish("kept", kept)
    c.must_publish("removed", removed, provider="other")
    c.nodes[0].kill(), c.nodes[0].start()
    time.sleep(5)
    c.must_publish("removed", flags=["--remove"], provider="other")
    time.sleep(1)
    done, misses = threading.Event(), []

    def read():
        while not done.wait(0.1):
            misses.append(200 - c.count(kept)[0] - c.count(removed)[1])

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    for m in c.members:
        m.kill(), m.wipe()
    restore = ["catalog", "restore", "--archive", archive, "--dir", c.members[0].dir, "--credentials", c.credentials]
    subprocess.run([hx.HUSHDEX, *restore], check=True, capture_output=True)
    for m in c.members:
        m.start()
    began = time.time()
    acknowledged = c.publish("new", hx.cids("new", 100), timeout=30)
    took = time.time() - began
    done.set(), reader.join()
    verdict = "%d of %d lookups failed; acknowledged %s, after %.0f s" % (sum(misses), 200 * len(misses), acknowledged, took)
    return sum(misses) > 0 or not acknowledged, verdict


hx.main(scenario)
