#!/usr/bin/env python3
"""Plain ingestion fills the nodes' disks, and the last acknowledged advertisements cannot be looked up (C16, B1).

The same bug as full-nodes-hide-acknowledged.py, with no filler file and no wait: the nodes have disks of 58 MiB, and one
provider publishes 50,000 hashes at a time until an advertisement is not acknowledged. The flush at 32 MiB fails. At 48 MiB
the nodes stop storing, but log, and so acknowledge, four more rounds.
CONTROL=1 gives the nodes 512 MiB.
"""

import subprocess
import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(cache=64, patience=90, own_gids=True)
    for n in c.nodes:
        c.small_disk(n, 512 if CONTROL else 58)
    c.start().await_healthy()
    batches = [[cid_of("%d/%d" % (i, j)) for j in range(50000)] for i in range(46)]
    acknowledged, last = [], time.time()
    for i, cids in enumerate(batches):
        if not c.publish_cids("c%d" % i, cids, timeout=10, check=False):
            break
        acknowledged.append(cids[:40])
        last = time.time()
    say(len(acknowledged), "advertisements were acknowledged; status:", [p[:60] for p in c.problems()])
    while True:
        first, newest = (c.tally(cids, flags=["--timeout", "3s"]) for cids in (acknowledged[0], acknowledged[-1]))
        if first[0] == newest[0] == 40:
            return False, "all that was acknowledged can be looked up"
        if time.time() - last > 60:
            for n in c.nodes:
                subprocess.run(["mount", "-o", "remount,size=512m", n.dir], check=True)
            time.sleep(4)
            say("with larger disks:", c.tally(acknowledged[-1]))
            return True, "60 s after its acknowledgement, (found, absent, failed) is %s for the last advertisement and %s for the first" % (newest, first)
        time.sleep(5)


main(scenario)
