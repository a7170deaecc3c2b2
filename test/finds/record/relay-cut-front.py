#!/usr/bin/env python3
"""One of a relay's two fronts loses its way to the nodes, and still hears the catalog. It goes on saying ready, so the
relay gives it half of all tries. For as long as the cut lasts, about one relayed lookup in sixteen fails,
and status says Healthy. Readers that ask the same two fronts directly lose nothing.

MODE=group cuts it from only one of two groups. CONTROL=1 cuts the front from the catalog as well.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

ONE_GROUP = os.environ.get("MODE") == "group"

with Cluster(nodes=6 if ONE_GROUP else 3, fronts=2, workers=1) as c:
    load = Load(c)
    load.do("add", P=6, C=20, N=5000)
    assert load.caught_up(60) is not None
    relay = c.add("relay", "relay", "--allow-plain-http", *(f"--index={p.url}" for p in c.fronts))
    load.reader("relayed", [], Relay=relay.url, AllowPlainHTTP=True)
    load.reader("direct", c.fronts)
    load.do("rate", N=80)
    time.sleep(2)
    load.note("cut")
    first = json.loads(get(c.nodes[0].url + "/hushdex/v1/layout")[1])["groups"][0]
    c.cut(c.fronts[:1], c.nodes + c.members if CONTROL else [n for n in c.nodes if n.url in first])
    time.sleep(6)
    load.note("from 6 s after the cut")
    since = now()
    time.sleep(20)
    print("the front's /ready:", get(c.fronts[0].url + "/ready"), "\nstatus:", c.cli("status")[1].split("\n\n")[0])
    load.judge("-timeline")
    lookups = [e for e in map(json.loads, open(load.record)) if e["K"] == "get" and e["T0"] > since]
    tally = {via: (sum(e["Via"] == via and "Err" in e for e in lookups), sum(e["Via"] == via for e in lookups)) for via in ("relayed", "direct")}
bug = tally["relayed"][0] > tally["relayed"][1] / 100
print("BUG:" if bug else "ok:", ", ".join(f"{failed} of {all} {via} lookups failed" for via, (failed, all) in tally.items()))
sys.exit(bug)
