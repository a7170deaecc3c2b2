#!/usr/bin/env python3
"""While no node answers after a power cut, no alert pages, and /ready says only that the node is catching up.

Trigger: every process is killed, and all but one node start again. No reader asks, as behind a balancer that follows /ready.
CONTROL=1: two nodes stay down, and a provider announces.
"""

from rig import *

private_namespaces()


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    c.publish_cids("old", cids("old", 20))
    for p in c.nodes[:2] if CONTROL else c.procs:
        p.kill()
    for p in [] if CONTROL else c.members + c.workers + c.nodes[1:]:
        p.start()
    if CONTROL:
        c.publish_cids("new", cids("new", 20), timeout=1, check=False)
    wait("the stall", lambda: c.status().get("stalled"))
    time.sleep(10)
    metrics = dict(line.rsplit(" ", 1) for line in fetch(c.leader().url + "/metrics", timeout=2)[1].splitlines())
    waited, why = float(metrics["hushdex_catalog_round_age_seconds"]), c.nodes[2].why()
    return waited < 10 or why != "ready" and "hushdex status" not in why, "HushdexAcknowledgementsStalled sees %.0f s, and /ready says: %s" % (waited, why)


main(scenario)
