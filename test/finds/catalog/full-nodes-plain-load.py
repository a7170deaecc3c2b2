#!/usr/bin/env python3
"""Plain ingestion fills the nodes' disks, and the last acknowledged advertisements cannot be looked up (C16, B1).

The same bug as full-nodes-hide-acknowledged.py, with no filler file and no wait: the nodes have disks of 58 MiB, and one
provider publishes 50,000 hashes at a time until an advertisement is not acknowledged. The flush at 32 MiB fails. At 48 MiB
the nodes stop storing, but log, and so acknowledge, four more rounds.
CONTROL=1 gives the nodes 512 MiB.
"""

import subprocess
import time
import hx

hx.private_namespaces()


def scenario(c):
    c.plan()
    for n in c.nodes:
        c.small_disk(n, 512 if hx.CONTROL else 58)
    c.start()
    batches = [[hx.cid("%d/%d" % (i, j)) for j in range(50000)] for i in range(46)]
    acknowledged, last = [], time.time()
    for i, cids in enumerate(batches):
        if not c.publish("c%d" % i, cids, timeout=10):
            break
        acknowledged.append(cids[:40])
        last = time.time()
    hx.say(len(acknowledged), "advertisements were acknowledged; status:", [p[:60] for p in c.problems()])
    while True:
        first, newest = (c.count(cids, flags=["--timeout", "3s"]) for cids in (acknowledged[0], acknowledged[-1]))
        if first[0] == newest[0] == 40:
            return False, "all that was acknowledged can be looked up"
        if time.time() - last > 60:
            for n in c.nodes:
                subprocess.run(["mount", "-o", "remount,size=512m", n.dir], check=True)
            time.sleep(4)
            hx.say("with larger disks:", c.count(acknowledged[-1]))
            return True, "60 s after its acknowledgement, (found, absent, failed) is %s for the last advertisement and %s for the first" % (newest, first)
        time.sleep(5)


hx.main(scenario)
