#!/usr/bin/env python3
"""A conversion to small contexts fills the nodes' disks.

Trigger: three disks of 256 MiB hold 3 million entries in large contexts, and the operator raises the limit so that each gets a copy of its
record. The conversion must wait with room to spare, say so in a healthy status, and finish once the disks have grown.
CONTROL=1 grows them first.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

c = Cluster(nodes=3, spares=0, fronts=0, workers=1, catalog_flags=["--format", "compact"])
for p in c.nodes:
    os.mkdir(p.dir)
    sh(f"mount -t tmpfs -o size=256m tmpfs {p.dir}")
free = lambda: min(os.statvfs(p.dir).f_bavail * os.statvfs(p.dir).f_frsize >> 20 for p in c.nodes)
grow = lambda: [sh(f"mount -o remount,size=2g {p.dir}") for p in c.nodes]

with c:
    try:
        load = Load(c)
        for i in range(1500):
            load.do("add", P=i % 8, C=20 + i, N=2000)
        assert load.caught_up(120) is not None, "the entries did not fit"
        if CONTROL:
            grow()
        c.cli("catalog", "small-contexts", "2000")
        least, until_time = free(), time.time() + 30
        while time.time() < until_time:
            time.sleep(0.2)
            least = min(least, free())
        status = c.cli("status")[1]
        print(f"at least {least} MiB stayed free", *[l for l in status.splitlines() if l.startswith(("Problem", "Healthy", "Notice"))], sep="\n  ")
        waited = least >= 32 and status.startswith("Healthy") and "is short of room" in status
        grow()
        while "conversion" in c.status() and time.time() < until_time + 60:
            time.sleep(1)
        bug = not (waited or CONTROL) or "conversion" in c.status()
    finally:
        for p in c.nodes:
            p.kill()
            sh(f"umount -l {p.dir} 2>/dev/null; true")
print("BUG: the conversion did not wait for room, or did not go on" if bug else "ok: the conversion left room, and finished")
sys.exit(bug)
