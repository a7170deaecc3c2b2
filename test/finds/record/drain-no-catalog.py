#!/usr/bin/env python3
"""A group has had one node down for long, and is being drained. When the catalog then goes away, the group refuses
every lookup, although no round is undecided and no node has been lost or restarted for over 4 s.

The other group's links are held to 2 Mbit/s, so that the move lasts. CONTROL=1 leaves the drain out.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

with Cluster(nodes=6, fronts=0, workers=1) as c:
    load = Load(c)
    load.do("add", P=6, C=20, N=500000)
    assert load.caught_up(60) is not None
    groups = c.groups()
    load.reader("nodes", groups[1][1:])
    load.do("rate", N=100)
    load.note("one node of group 1 dies")
    groups[1][0].kill()
    time.sleep(6)
    for p in groups[2]:
        p.shape("tbf rate 2mbit burst 64kb latency 50ms")
    load.note("drain")
    assert CONTROL or c.cli("group", "drain", "1")[0] == 0
    time.sleep(8)
    status = c.status()
    assert status["committed"] - status["published"] < 5 and (CONTROL or status["moving"]), status
    load.note("the catalog dies")
    for p in c.members:
        p.kill()
    time.sleep(4)
    load.note("from 4 s after")
    since = now()
    time.sleep(8)
    print("/ready:", [get(p.url + "/ready") for p in groups[1][1:]])
    load.judge("-timeline")
    lookups = [e for e in map(json.loads, open(load.record)) if e["K"] == "get" and e["T0"] > since]
failed = sum("Err" in e for e in lookups)
bug = failed > len(lookups) / 10
print("BUG:" if bug else "ok:", f"{failed} of {len(lookups)} lookups were refused without the catalog")
sys.exit(bug)
