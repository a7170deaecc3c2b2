#!/usr/bin/env python3
"""`group add` does not cure a full group while providers have more to ingest: waiting advertisements use up the reserve (O4, O17, O19).

Trigger: plain ingestion from eight providers fills three disks of MB (512) MiB, and goes on waiting. The operator follows status, and gives
`group add`, with three large spares up. Each of the move's three shard maps lets another backlog onto the full disks. No fault is needed.
CONTROL=1 gives the order at once, before the disks are full. MORE=1 then tries `cancel` and `replace`.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

MB = int(os.environ.get("MB", 512))
c = Cluster(nodes=3, spares=3, fronts=0, workers=1, catalog_flags=["--format", "ipni", "--log-retention", "64"])
small = c.nodes[:3]
for p in small:
    os.mkdir(p.dir)
    sh(f"mount -t tmpfs -o size={MB}m tmpfs {p.dir}")
free = lambda p: os.statvfs(p.dir).f_bavail * os.statvfs(p.dir).f_frsize >> 20
entries = lambda: {n["name"]: n.get("entries", 0) for n in c.status().get("nodes", [])}
problems = lambda: [l.replace(c.dir, "")[:260] for l in c.cli("status")[1].splitlines() if l.startswith(("Problem", "Healthy"))]
show = lambda: print(f"{time.time() - c.began:.0f} s: free MiB {[free(p) for p in small]}, entries {entries()}", *problems()[:1], sep="\n  ")

with c:
    try:
        load = Load(c)
        hashes = MB * 17_000  # 1.5 disks, so two groups have room for all
        for i in range(hashes // 200_000):
            load.do("add", P=i % 8, C=20 + i, N=200_000)
        while not CONTROL and not any("nothing is being acknowledged" in l and "no space" in l for l in problems()):
            assert time.time() - c.began < 240, "the disks did not fill"
            time.sleep(1)
        time.sleep(0 if CONTROL else 15)
        show()
        print("group add --wait ->", c.cli("group", "add", "--wait", timeout=60))
        show()
        stuck = load.caught_up(150 if CONTROL else 60) is None
        show()
        if stuck and os.environ.get("MORE"):
            for order in ["cancel"], ["replace", "n0"]:
                print(order, c.cli("group", *order))
                time.sleep(15)
                show()
    finally:
        for p in small:
            p.kill()
            sh(f"umount -l {p.dir} 2>/dev/null; true")
print("BUG: a minute after `group add` the old nodes are still full, and nothing is acknowledged" if stuck else "ok: everything was acknowledged")
sys.exit(stuck)
