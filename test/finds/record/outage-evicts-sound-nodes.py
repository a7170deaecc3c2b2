#!/usr/bin/env python3
"""As an outage longer than --replace-after ends, the leader gives away the places of sound nodes that come back a moment after the first.
They delete their stores at once, the group is left with one copy, and the loss of that one disk loses acknowledged data for good (C2, B2).

Trigger (MODE=boot, the default): all nodes and spares lose power for longer than --replace-after (20 s here, 10 min by default), while the catalog
runs. One node and the spares boot 2 s before the other two. When those are up again with their disks intact, the first node loses its disk.
MODE=cut: no node fails; the catalog is cut off from all nodes for that long, and mended for all at once. A race: it put out one sound node in 3 of 8 tries, never two.
No order is given. The spares' links are held to 40 Mbit/s, so that 35 MB take as long to copy as 200 MB would.
CONTROL=1: the outage is shorter than --replace-after.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

MODE = os.environ.get("MODE", "boot")
entries = lambda: {n["name"]: (n.get("group", 0), n.get("entries", 0)) for n in c.status().get("nodes", [])}

with Cluster(nodes=3, spares=3, fronts=0, workers=1, catalog_flags=["--replace-after", "10m" if CONTROL else "20s", "--log-retention", "8"]) as c:
    load = Load(c)
    load.do("add", P=6, C=20, N=1200000)
    assert load.caught_up(120) is not None
    time.sleep(6)
    for attempt in range(1, 2 if MODE == "boot" else 9):
        assert c.healthy(60) is not None
        (group,) = c.groups().values()
        spares = [p for p in c.nodes if p not in group]
        for p in c.nodes:
            p.shape("tbf rate 40mbit burst 64kb latency 50ms" if p in spares else None)
        print("before (group, entries):", entries())
        if MODE == "boot":
            for p in c.nodes:
                p.kill()
            time.sleep(22)
            for p in group[:1] + spares:
                p.start()
            time.sleep(2)
            for p in group[1:]:
                p.start()
        else:
            handle = c.cut(c.members, c.nodes)
            time.sleep(22 + attempt * 0.37)
            c.mend(handle)
        time.sleep(4)
        (now_in,) = c.groups().values()
        kept = [p for p in group if p in now_in]
        print(f"attempt {attempt}: {len(group) - len(kept)} sound nodes were put out; all six run:", entries())
        if len(kept) == 1:
            break
    victim = kept[0]
    print(victim, "loses its disk, and starts again")
    victim.kill()
    victim.disk()
    victim.start()
    for p in c.nodes:
        p.shape()
    lost = c.healthy(45) is None
    print("at the end:", entries(), *[l[:260] for l in c.cli("status")[1].splitlines() if l.startswith(("Problem", "Healthy"))], sep="\n  ")
    load.note("lookups")
    load.reader("nodes", c.nodes)
    load.do("rate", N=100)
    time.sleep(8)
    counts = load.judge()["counts"]
failed = counts.get("unavailable", 0)
lost = lost and failed > 0
print(f"BUG: one disk was lost, and no node has the data any more: {failed} of {counts['lookups']} lookups fail" if lost else "ok: the group recovered")
sys.exit(lost)
