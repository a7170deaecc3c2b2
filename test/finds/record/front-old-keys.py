#!/usr/bin/env python3
"""One of two fronts is cut from the catalog, and still reaches the nodes, so it stays ready and a relay keeps using it.
`key rotate` and `key retire` succeed. For as long as the cut lasts the retired pin goes on working, and lookups with
the present pin fail now and then with ErrStalePin, whose advice is to get the present pin.

CONTROL=1 leaves the cut out.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

with Cluster(nodes=3, fronts=2, workers=1) as c:
    load = Load(c)
    relay = c.add("relay", "relay", "--allow-plain-http", *(f"--index={p.url}" for p in c.fronts))

    def key(*words):
        code, text = c.cli("key", *words, timeout=20)
        assert code == 0, text
        return next(word for word in text.split() if word.startswith("hdx1."))

    old = key("size", "1000")
    time.sleep(1)
    c.cut(c.fronts[:1] * (not CONTROL), c.members)
    time.sleep(4)
    new = key("rotate")
    assert key("retire") == new != old
    time.sleep(5)
    for name, pin in ("retired", old), ("present", new), ("none", ""):
        load.reader(name, [], Relay=relay.url, AllowPlainHTTP=True, Pin=pin)
    load.do("rate", N=120)
    time.sleep(12)
    print("the front's /ready:", get(c.fronts[0].url + "/ready"), "\nstatus:", c.cli("status")[1].splitlines()[0])
    load.judge("-show", "0")
    outcomes = {}
    for e in map(json.loads, open(load.record)):
        if e["K"] == "get":
            tally = outcomes.setdefault(e["Via"], {})
            tally[e.get("Err", "answered")] = tally.get(e.get("Err", "answered"), 0) + 1
bug = "answered" in outcomes["retired"] or "stale-pin" in outcomes["present"]
print("BUG:" if bug else "ok:", "outcomes by pin:", outcomes)
sys.exit(bug)
