#!/usr/bin/env python3
"""`group replace NODE --wait` is given for the three working nodes of a group at the same time, as a tool that manages
machines in parallel would. All three are accepted, though no spare holds anything. That map can never be published:
nothing is acknowledged any more, no order undoes it, and after a restart no lookup is answered either.

No fault is needed. CONTROL=1 gives the same orders one after the other.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *
from concurrent.futures import ThreadPoolExecutor

with Cluster(nodes=3, spares=3, fronts=0, workers=1) as c:
    load = Load(c, "-ads", 3)
    load.reader("nodes", c.nodes)
    load.do("quiet", N=0)
    load.do("rate", N=100)
    time.sleep(3)
    for attempt in range(1, 6):
        (old,) = c.groups().values()
        load.note("three orders")
        with ThreadPoolExecutor(1 if CONTROL else 3) as pool:
            results = list(pool.map(lambda p: c.cli("group", "replace", p.name, "--wait", timeout=12), old))
        print(f"attempt {attempt}:", *(f"exit {code}: {text.strip()!r}" for code, text in results), sep="\n  ")
        load.do("quiet", N=1)
        load.do("touch", P=0)
        if stuck := load.caught_up(15) is None:
            break
        c.healthy(20)
        load.do("quiet", N=0)
        time.sleep(1)
    if stuck:
        print(c.cli("status")[1].split("PROVIDER")[0])
        load.note("the operator tries every order")
        (new,) = c.groups().values()
        for order in [["cancel"], ["replace", new[0].name], ["add"], ["drain", "1"], ["cancel"], ["drain", "1"], ["balance"]]:
            print("group", *order, "->", c.cli("group", *order))
        for p in c.servers():
            p.kill(signal.SIGTERM)
        for p in c.servers():
            p.start()
        load.note("everything is restarted")
        stuck = load.caught_up(20) is None
    load.judge("-timeline")
print(f"BUG: nothing is acknowledged since attempt {attempt}, even after every order and a restart" if stuck else "ok: acknowledgements went on")
sys.exit(stuck)
