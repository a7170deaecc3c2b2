#!/usr/bin/env python3
"""Once a group's disks are full, the two orders that status and the manual name as cures are accepted and never take effect (O17, O19, O4, O5).

Trigger: three nodes have disks of one size, and ingestion fills them. Spares with large disks are up. Status says "free space on its disk, or
replace the node". The operator gives `group replace` for two nodes (MODE=add: `group add`). No spare ever copies anything, and nothing is acknowledged.
No fault is needed. CONTROL=1 gives the same orders before the disks are full.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

c = Cluster(nodes=3, spares=3, fronts=0, workers=1, catalog_flags=["--format", "ipni"])
small = c.nodes[:3]
for p in small:
    os.mkdir(p.dir)
    sh(f"mount -t tmpfs -o size=48m tmpfs {p.dir}")
entries = lambda: {n["name"]: (n.get("group", 0), n.get("entries", 0)) for n in c.status().get("nodes", [])}
problems = lambda: [l.replace(c.dir, "")[:260] for l in c.cli("status")[1].splitlines() if l.startswith(("Problem", "Healthy"))]

with c:
    try:
        load = Load(c)
        for i in range(4 if CONTROL else 100):
            load.do("add", P=6, C=20 + i, N=50000)
            if load.caught_up(15) is None:
                break
            time.sleep(1)
        assert CONTROL or any("no space" in l for l in problems()), "the disks did not fill"
        print(*problems()[1:], sep="\n")
        # A node that filled earlier is no whole copy, so the catalog rightly refuses to replace both of the others.
        positions = {n["name"]: n["position"] for n in c.status()["nodes"]}
        behind = sorted(small, key=lambda p: positions[p.name])
        for order in [["add"]] if os.environ.get("MODE") == "add" else [["replace", p.name] for p in behind[:2]]:
            print("group", *order, "->", c.cli("group", *order))
            time.sleep(20)
        load.do("touch", P=0)
        stuck = load.caught_up(45) is None
        print("at the end (group, entries):", entries(), *problems(), sep="\n  ")
        if stuck and os.environ.get("CURE"):  # the other way to replace a node: its name, on a larger disk
            for p in small[1:]:
                p.kill()
                sh(f"umount {p.dir}")
                p.start()
                p.ready(30)
            print("after two nodes were started empty on large disks, acknowledged:", load.caught_up(30) is not None)
    finally:
        for p in small:
            p.kill()
            sh(f"umount -l {p.dir} 2>/dev/null; true")
print(
    "BUG: a minute after the orders the spares have copied nothing, and nothing is acknowledged"
    if stuck
    else "ok: the spares took the data, and acknowledgements go on"
)
sys.exit(stuck)
