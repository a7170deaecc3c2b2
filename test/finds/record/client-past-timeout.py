#!/usr/bin/env python3
"""A Go client with a Timeout of 2 s looks up a hash that has 10,000 contexts, with AllContexts, 150 times a second.
Answers queue to be opened, where no deadline applies, and Find returns long after its Timeout.

The driver runs on two threads here, and keeps only each lookup's duration. CONTROL=1 asks for the default answer.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

with Cluster(nodes=3, fronts=0, workers=1) as c:
    os.environ["GOMAXPROCS"] = "2"
    load = Load(c)
    for p in range(8):
        load.do("crowd", P=p, N=1250)
    assert load.caught_up(90) is not None
    load.reader("all", c.nodes, time_only=True, AllContexts=not CONTROL, RecordsBytes=64 << 20, Timeout=2 * 10**9)
    time.sleep(3)
    load.do("crowd-share", N=1000)
    load.do("rate", N=150)
    time.sleep(20)
    load.do("rate", N=0)
    time.sleep(5)
    load.judge("-show", "0")
    took = [(e["T1"] - e["T0"]) / 1e6 for e in map(json.loads, open(load.record)) if e["K"] == "timing"]
late = sum(t > 4 for t in took)
print("BUG:" if late else "ok:", f"{late} of {len(took)} lookups took over twice their Timeout of 2 s; the longest took {max(took):.1f} s")
sys.exit(bool(late))
