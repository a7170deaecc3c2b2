#!/usr/bin/env python3
"""Three new machines are started, and say that they are ready. `group replace n0 --wait` prints "done" at once, though its
spare holds nothing. `group replace n1` is then accepted too, and both old nodes delete their shards. The loss of one
disk, that of n2, now loses acknowledged content for good.

The new machines' links are held to 3 Mbit/s, so that catching up takes them a minute, as it does in a real index.
The log is kept short, so that it cannot replay the whole index.
CONTROL=1 lets the spares catch up before the first order, and loses the same disk at the same step.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

with Cluster(nodes=3, spares=0, fronts=0, workers=1, catalog_flags=["--log-retention", "4"]) as c:
    load = Load(c, "-ads", 1, "-large", 200)
    for p in range(8):
        load.do("contexts", P=p, N=3500)
    load.do("add", P=6, C=20, N=350000)
    load.do("add", P=7, C=21, N=900000)  # pushes the rest out of the log
    assert load.caught_up(90) is not None
    load.do("remove", P=7, C=21)
    assert load.caught_up(90) is not None
    old = list(c.nodes)
    load.reader("nodes", c.nodes)
    load.do("quiet", N=0)
    load.do("rate", N=100)
    spares = [Process(c, "node", f"s{i}", flags=["--zone", "abc"[i]]) for i in range(3)]
    c.nodes += spares
    for p in spares:
        p.shape("tbf rate 3mbit burst 64kb latency 50ms")
        p.start()
    assert all(p.ready(30) for p in spares)
    while len([n for n in c.status()["nodes"] if n["up"]]) < 6:
        time.sleep(0.1)
    while not all(n["complete"] for n in c.status()["nodes"]):
        time.sleep(0.1)
    print("all spares say ready; status:", c.cli("status")[1].splitlines()[0])
    time.sleep(25 * CONTROL)
    entries = lambda: {n["name"]: n["entries"] for n in c.status()["nodes"]}
    began = time.time()
    code, text = c.cli("group", "replace", "n0", "--wait", timeout=150)  # its 25 MB fill the link for 66 s
    assert code == 0, text
    early = entries()["s0"] == 0
    print(f"group replace n0 --wait: exit 0 after {time.time() - began:.2f} s: {text!r}; entries {entries()}")
    began = time.time()
    code, text = c.cli("group", "replace", "n1")
    print(f"group replace n1: exit {code}: {text!r}")
    while code == 0 and entries()["n1"] and time.time() - began < 60:
        time.sleep(0.1)
    print("entries", entries(), "and now the disk of n2 is lost")
    load.note("the disk of n2 is lost")
    old[2].kill()
    old[2].disk()
    old[2].start()
    for p in spares:
        p.shape()
    load.do("quiet", N=1)
    lost = c.healthy(30) is None
    print(c.cli("status")[1].split("PROVIDER")[0])
    load.audit(spares[:1]) if not lost else print("entries", entries())
    lost = bool(load.judge("-timeline")["faults"]) or lost
print(
    "BUG:" + " --wait said done before the copy." * early + " One lost disk left no node with the group's shards." * lost
    if early or lost
    else "ok: the order waited, and the group outlived a lost disk"
)
sys.exit(bool(early or lost))
