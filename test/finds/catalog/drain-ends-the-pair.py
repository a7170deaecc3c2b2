#!/usr/bin/env python3
"""A group that is being drained stops answering without the catalog if one of its nodes has long been down (C10).

C10 lets one node be down for as long as it likes. But `group drain` dissolves the pair of the two that are left, so for
as long as the move lasts, the loss of the catalog fails every lookup of that group. A rate limit between the two groups
makes the move last, as it does with real amounts of data. It ends with the catalog, since the panel has seats in both groups.
CONTROL=1 leaves out the drain.
"""

import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(nodes=6, cache=64, patience=90, own_gids=True).start().await_healthy()
    cids = [cid_of(str(i)) for i in range(400000)]
    if not c.publish_cids("content", cids, timeout=60, check=False):
        raise SetupFailed(c.last_publish)
    by_name = {n.name: n for n in c.nodes}
    staying, leaving = ([by_name[n["name"]] for n in g["nodes"]] for g in c.status()["map"]["groups"])
    leaving[0].kill()
    time.sleep(6)
    c.nft(
        "table inet slow { chain in { type filter hook output priority 0;\n"
        + "".join("meta skgid %d tcp dport %d limit rate over 1/second drop\n" % (a.gid, b.mesh_port) for a in staying for b in leaving)
        + "}\n}\n"
    )
    if not CONTROL:
        say(c.admin("group", "drain", "2").text)
    time.sleep(6)
    if not CONTROL and not c.status()["moving"]:
        raise SetupFailed("the move was too quick")
    alive = [n for n in c.nodes if n.running()]
    before = c.tally(cids[:200], via=alive)
    say("with the catalog (found, absent, failed):", before)
    for m in c.members:
        m.kill()
    c.nft("delete table inet slow\n")
    time.sleep(5)
    after = c.tally(cids[:200], via=alive)
    say("without it:", after, "; /ready:", [n.why()[:70] for n in leaving[1:]])
    if before[0] != 200:
        raise SetupFailed("lookups failed while the catalog was up")
    return after[0] != 200, "without the catalog, %d of 200 lookups failed" % after[2]


main(scenario)
