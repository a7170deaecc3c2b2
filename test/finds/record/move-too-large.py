#!/usr/bin/env python3
"""While a small index grows or shrinks, a node that is copying says that the index has 1 key. Readers then ask for
all of it at once, and ordinary lookups end with ErrTooLarge (502 at a gateway), which tells them not to try again.

No fault is needed. The nodes' links are held to 10 Mbit/s, so that a copy lasts a second. CONTROL=1 moves nothing. HASHES sets the size of the index (50,000).
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

with Cluster(nodes=3, spares=3, fronts=2, workers=1) as c:
    load = Load(c)
    load.do("add", P=6, C=20, N=int(os.environ.get("HASHES", 50000)))
    assert load.caught_up(60) is not None
    load.reader("nodes", c.nodes[:3])
    load.reader("fronts", c.fronts)
    load.reader("gw-nodes", [c.add("gateway", "g0", *(f"--index={p.url}" for p in c.nodes[:3]))], kind="gateway", most=200)
    load.reader("gw-fronts", [c.add("gateway", "g1", *(f"--index={p.url}" for p in c.fronts))], kind="gateway", most=200)
    load.reader("every-node", c.nodes, OnlyGivenURLs=True)  # as behind a balancer
    for p in c.nodes:
        load.reader(f"only-{p}", [p], OnlyGivenURLs=True)
    load.do("rate", N=600)
    for p in c.nodes:
        p.shape("tbf rate 10mbit burst 16kb latency 200ms")
    said, over = {}, threading.Event()

    def watch():
        while not over.wait(0.03):
            for p in c.nodes + c.fronts:
                code, text = get(p.url + "/hushdex/v1/layout")
                if code == 200 and (keys := json.loads(text)["keys"]):
                    low, high = said.get(p, (keys, keys))
                    said[p] = min(low, keys), max(high, keys)

    threading.Thread(target=watch, daemon=True).start()
    time.sleep(2)
    for _ in range(5):
        for order in ["add"], ["drain", "2"]:
            load.note("group", *order)
            assert CONTROL or c.cli("group", *order, "--wait", timeout=60)[0] == 0
            time.sleep(1)
    over.set()
    print("least and most keys in each server's layout:", said)
    faults = load.judge("-timeline", "-show", "1")["faults"]
print(f"BUG: {faults}" if faults else "ok: no lookup failed as too large")
sys.exit(bool(faults))
