#!/usr/bin/env python3
"""All four fronts lose their way to one of two groups. Two of them serve a relay, and two are idle. An idle front suspects nothing, so the
catalog takes it to do better, and the busy ones stop being ready. The relay's lookups of the OTHER group then fail too, while the cut lasts.

CONTROL=1 gives the relay all four fronts, so that none is idle. Half of the lookups should then be answered.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig"))
from rig import *

with Cluster(nodes=6, fronts=4, workers=1) as c:
    load = Load(c)
    load.do("add", P=6, C=20, N=5000)
    assert load.caught_up(60) is not None
    relay = c.add("relay", "relay", "--allow-plain-http", *(f"--index={p.url}" for p in c.fronts[: 4 if CONTROL else 2]))
    load.reader("relayed", [], Relay=relay.url, AllowPlainHTTP=True)
    load.do("rate", N=40)
    time.sleep(2)
    group = json.loads(get(c.nodes[0].url + "/hushdex/v1/layout")[1])["groups"][0]
    c.cut(c.fronts, [n for n in c.nodes if n.url in group])
    time.sleep(10)
    since = now()
    time.sleep(15)
    print("the fronts' /ready:", [get(f.url + "/ready") for f in c.fronts])
    load.judge()
    lookups = [e for e in map(json.loads, open(load.record)) if e["K"] == "get" and e["T0"] > since]
answered = sum("Err" not in e for e in lookups)
bug = answered < len(lookups) / 5
print("BUG:" if bug else "ok:", f"with one of two groups out of every front's reach, {answered} of {len(lookups)} relayed lookups were answered")
sys.exit(bug)
