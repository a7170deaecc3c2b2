#!/usr/bin/env python3
"""A full group spends its reserve on any shard map, and merges then eat it, so a later `group add` never relieves the group (O4, O17, C11).

Trigger: plain ingestion fills three disks of MB (800) MiB, and providers go on advertising. The operator gives `group add`, and takes it back with
`group cancel`, or with MODE=rotate gives only `key rotate`. PAUSE (20) s later comes `group add`, with three large spares up. No fault is needed.
It shows only sometimes: a node must have a sweep of merges due. CONTROL=1 leaves the first orders out, and MODE=slow also slows the move.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

MB, SLOW = int(os.environ.get("MB", 800)), os.environ.get("MODE") == "slow"
c = Cluster(nodes=3, spares=3, fronts=0, workers=1, catalog_flags=["--format", "ipni", "--log-retention", "64"])
small = c.nodes[:3]
for p in small:
    os.mkdir(p.dir)
    sh(f"mount -t tmpfs -o size={MB}m tmpfs {p.dir}")
free = lambda p: os.statvfs(p.dir).f_bavail * os.statvfs(p.dir).f_frsize >> 20
size = lambda p, name: subprocess.run(["du", "-sm", f"{p.dir}/data/{name}"], capture_output=True, text=True).stdout.split("\t")[0]
sizes = lambda: {name: [size(p, name) for p in small] for name in ("reserve", "store", "log")}
entries = lambda: [n.get("entries", 0) for n in c.status().get("nodes", [])]
problems = lambda: [l.replace(c.dir, "")[:200] for l in c.cli("status")[1].splitlines() if l.startswith(("Problem", "Healthy"))]
show = lambda: print(f"{time.time() - c.began:.0f} s: free MiB {[free(p) for p in small]}, {sizes()}, entries {entries()}", *problems()[:1], sep="\n  ")

with c:
    try:
        load = Load(c, "-ads", 0.5)
        load.do("quiet", N=0)
        for i in range(MB * 15_000 // 200_000):  # two groups have room for all
            load.do("add", P=i % 8, C=20 + i, N=200_000)
        while not any("nothing is being acknowledged" in l and "no space" in l for l in problems()):
            assert time.time() - c.began < 240, "the disks did not fill"
            time.sleep(1)
        time.sleep(5)
        show()
        for p in c.nodes[3:] * (SLOW and not CONTROL):
            p.shape("tbf rate 80mbit burst 256kb latency 50ms")
        for order in [] if CONTROL or SLOW else ["key rotate"] if os.environ.get("MODE") == "rotate" else ["group add", "group cancel"]:
            print(order, "->", c.cli(*order.split(), timeout=40))
            time.sleep(1)
        time.sleep(int(os.environ.get("PAUSE", 0 if SLOW else 20)))
        show()
        print("group add --wait ->", c.cli("group", "add", "--wait", timeout=90 if SLOW else 40))
        load.do("quiet", N=1)
        stuck = load.caught_up(150 if CONTROL else 40) is None
        show()
        full = [p for p in small if not stuck and any(f"node {p}: its disk is full" in l for l in problems())]
    finally:
        for p in small:
            p.kill()
            sh(f"umount -l {p.dir} 2>/dev/null; true")
print("BUG: after `group add` the old nodes are still full, and nothing is acknowledged" if stuck else f"BUG: {full} stays full" if full else "ok: everything was acknowledged")
sys.exit(stuck or bool(full))
