#!/usr/bin/env python3
"""`group replace NODE --wait` prints "done" and exits 0 in the middle of the copy if the new node is silent for a moment:
when it is paused for 3 s, and when the catalog's leader dies and the next has not heard from it yet.

The spares' links are held to 6 Mbit/s, so that a copy takes about 12 s. CONTROL=1 leaves the faults out.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

with Cluster(nodes=3, spares=3, fronts=0, workers=1) as c:
    load = Load(c)
    load.do("add", P=6, C=20, N=300000)
    assert load.caught_up(60) is not None
    for p in c.nodes[3:]:
        p.shape("tbf rate 6mbit burst 64kb latency 50ms")

    def pause_the_spare():
        c.nodes[3].freeze()
        time.sleep(3)
        c.nodes[3].thaw()

    def kill_the_leader():
        leader = c.leader()
        leader.kill()
        time.sleep(1)
        leader.start()

    early = []
    for i, fault in enumerate([pause_the_spare, kill_the_leader]):
        timer, began = threading.Timer(1.5, int if CONTROL else fault), time.time()
        timer.start()
        code, text = c.cli("group", "replace", f"n{i}", "--wait", timeout=60)
        took = time.time() - began
        timer.join()
        new = next(n for n in c.status()["nodes"] if n["name"] == f"n{i + 3}")
        print(f"{fault.__name__}: exit {code} after {took:.1f} s, {text!r}; the new node has {new['entries']} of 300400 entries")
        early += [fault.__name__] * (code == 0 and not new["complete"])
        assert c.healthy(60) is not None
print(f"BUG: done before the copy with {early}" if early else "ok: both orders waited for the copy")
sys.exit(bool(early))
