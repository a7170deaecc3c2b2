#!/usr/bin/env python3
"""`group drain` onto a group that lacks the room stops all acknowledgements, and `group cancel` cannot undo it (O4, O19, C11).

Trigger: two groups on disks that are 62% full; `group drain 2`; light ingestion; `group cancel` once acknowledgements have stopped.
The copies take the last byte of group 1's disks, so its nodes can log nothing, not even the map that would let them delete those copies.
No fault is needed. CONTROL=1 leaves the disks with room, slows the copy instead, and cancels the same drain half way.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

c = Cluster(nodes=6, fronts=0, workers=1, catalog_flags=["--format", "ipni", "--log-retention", "64"])
for p in c.nodes:
    os.mkdir(p.dir)
    sh(f"mount -t tmpfs -o size=1g tmpfs {p.dir}")
used = lambda p: shutil.disk_usage(p.dir).used >> 20
problems = lambda: [l[:230] for l in c.cli("status")[1].splitlines() if l.startswith(("Problem", "Healthy"))]


def acknowledges(wait):
    load.do("quiet", N=1)
    load.do("touch", P=0)
    ok = load.caught_up(wait) is not None
    load.do("quiet", N=0)
    return ok


with c:
    try:
        load = Load(c, "-ads", 1)
        load.do("add", P=6, C=20, N=3000000)
        assert load.caught_up(200) is not None
        time.sleep(20)
        staying = c.groups()[1]
        for p in c.nodes:
            if not CONTROL:
                sh(f"mount -o remount,size={int(used(p) * 1.6)}m {p.dir}")
            elif p in staying:
                p.shape("tbf rate 40mbit burst 64kb latency 50ms")
        print("MiB used before:", [used(p) for p in staying])
        load.do("quiet", N=0)
        assert acknowledges(20)
        print("drain:", c.cli("group", "drain", "2"))
        for _ in range(1 if CONTROL else 30):
            time.sleep(8)
            if not acknowledges(10):
                break
        print("MiB used during the move:", [used(p) for p in staying], *problems()[:1], sep="\n  ")
        print("cancel --wait:", c.cli("group", "cancel", "--wait", timeout=30))
        stuck = not acknowledges(30)
        if stuck:
            for p in staying:
                p.kill(signal.SIGTERM)
                p.start()
            stuck = not acknowledges(30)
            print("after a restart of group 1, acknowledging:", not stuck)
        print("MiB used at the end:", [used(p) for p in staying], *problems(), sep="\n  ")
    finally:
        for p in c.nodes:
            p.kill()
            sh(f"umount -l {p.dir}")
print(
    "BUG: nothing is acknowledged 90 s after `group cancel`, and the cancelled copies still fill the disks"
    if stuck
    else "ok: acknowledgements went on after the cancel"
)
sys.exit(stuck)
