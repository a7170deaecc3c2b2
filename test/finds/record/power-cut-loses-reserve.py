#!/usr/bin/env python3
"""After a power cut, nodes take their reserve for spent while it still holds its space, so `group add` never relieves the full group (O4, O17, C11).

Trigger: plain ingestion fills three ext4 disks of MB (512) MiB, and the nodes lose power before the kernel has written their new reserves back (30 s by default).
The cut is ext4's own shutdown, which keeps what was synced. Then the operator gives `group add`, with three large spares up.
CONTROL=1: the same cut, after a `sync`. Needs loop devices and mkfs.ext4.
"""

import fcntl
import os
import struct
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

MB, SHUTDOWN, NO_FLUSH = int(os.environ.get("MB", 512)), 0x8004587D, struct.pack("I", 2)
c = Cluster(nodes=3, spares=3, fronts=0, workers=1, catalog_flags=["--format", "ipni", "--log-retention", "64"])
small = c.nodes[:3]
for p in small:
    p.mount, p.dir = p.dir, p.dir + "/node"
    sh(f"mkdir {p.mount}; truncate -s {MB}M {p.mount}.img; mkfs.ext4 -q -m0 -b4096 {p.mount}.img; mount -o loop {p.mount}.img {p.mount}")
free = lambda p: os.statvfs(p.mount).f_bavail * os.statvfs(p.mount).f_frsize >> 20
reserve = lambda p: "%d bytes in %d MiB" % ((s := os.stat(p.dir + "/data/reserve")).st_size, s.st_blocks >> 11)
problems = lambda: [l.replace(c.dir, "")[:260] for l in c.cli("status")[1].splitlines() if l.startswith(("Problem", "Healthy"))]
show = lambda: print(f"{time.time() - c.began:.0f} s: free MiB {[free(p) for p in small]}, reserves {[reserve(p) for p in small]}", *problems()[:1], sep="\n  ")

with c:
    try:
        load = Load(c)
        for i in range(MB * 14_000 // 200_000):  # two groups have room for all
            load.do("add", P=i % 8, C=20 + i, N=200_000)
        while not any("nothing is being acknowledged" in l and "no space" in l for l in problems()):
            assert time.time() - c.began < 240, "the disks did not fill"
            time.sleep(0.5)
        show()
        for p in small:
            p.freeze()
            if CONTROL:
                sh(f"sync -f {p.mount}")
            fd = os.open(p.mount, os.O_RDONLY)
            fcntl.ioctl(fd, SHUTDOWN, NO_FLUSH)
            os.close(fd)
        for p in small:
            p.kill()
            sh(f"umount {p.mount} && mount -o loop {p.mount}.img {p.mount}")
            p.start()
        time.sleep(8)
        show()
        print("group add --wait ->", c.cli("group", "add", "--wait", timeout=60))
        stuck = load.caught_up(150 if CONTROL else 60) is None
        show()
    finally:
        for p in small:
            p.kill()
            sh(f"umount -l {p.mount} 2>/dev/null; true")
print("BUG: two minutes after `group add` the old nodes are still full, and nothing is acknowledged" if stuck else "ok: everything was acknowledged")
sys.exit(stuck)
