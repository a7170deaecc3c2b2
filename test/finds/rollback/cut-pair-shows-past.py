#!/usr/bin/env python3
"""A pair that is cut off from the catalog answers from the past, without end, once the cluster goes on without it (B1, B4, B6).

node-3 is down, so node-1 and node-2 become a pair. They are then cut off from the rest, node-3 returns, and by MODE:
  both       second processes start under both names, with empty folders and new addresses (the default);
  replace    a second node-1 starts, and the operator runs `group replace node-2`;
  clone      one second node-1 starts, with the first one's address and a snapshot of its folder;
  automatic  one second node-1 starts, with the first one's address and an empty folder, and --replace-after does the rest.
An addition and a removal are acknowledged. 65 s later the pair denies the first and shows the second, and is /ready.
CONTROL=1 ends the pair's processes before their names are used again.
"""

import os
import time
from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "both")


def scenario():
    c = Cluster().plan(member_flags=["--replace-after", "12s"] if MODE == "automatic" else [], cache=64, patience=90, own_gids=True).start().await_healthy()
    one, two, three = c.nodes
    old, new = cids("old", 200), cids("new", 200)
    c.publish_cids("old", old)
    three.kill()
    time.sleep(7)

    def second(of, same_address=False):
        p = c.add("node", of.flags + (["--advertise", of.mesh, "--url", of.url] if same_address else []), name=of.name)
        return p

    fresh = [second(one, MODE in ("clone", "automatic"))]
    if MODE == "both":
        fresh.append(second(two))
    elif MODE in ("replace", "automatic"):
        fresh.append(c.add("node", two.flags, name="spare"))
    for a in (one, two):
        for b in c.members + [three] + fresh:
            c.cut(a, b)
    if MODE == "clone":
        one.snapshot(fresh[0].dir)
    if CONTROL:
        one.kill(), two.kill()
    time.sleep(4)
    three.start()
    for p in fresh:
        p.start()
    if MODE == "replace":
        time.sleep(5)
        say(c.admin("group", "replace", "node-2").text)
    c.publish_cids("new", new, timeout=45)
    c.publish_cids("old", flags=["--remove"])
    say(
        "both acknowledged; at node-3 (found, absent, failed): added",
        c.tally(new, via=[three]),
        "removed",
        c.tally(old, via=[three]),
    )
    time.sleep(65)
    known = [one, two, three]  # the URLs that readers have had all along
    added, removed = c.tally(new, via=known), c.tally(old, via=known)
    say("65 s later, given the three first URLs: added", added, "removed", removed)
    at_pair = c.tally(new, via=[one, two]), c.tally(old, via=[one, two])
    say("given the pair's URLs: added %s removed %s" % at_pair, "; /ready:", one.why()[:40], two.why()[:40])
    say("status:", c.problems() or "Healthy")
    absent, shown = max(added[1], at_pair[0][1]), max(removed[0], at_pair[1][0])
    return absent + shown > 0, "%s: after 65 s, %d of 200 acknowledged hashes read as absent, and %d of 200 removed ones show" % (MODE, absent, shown)


main(scenario)
