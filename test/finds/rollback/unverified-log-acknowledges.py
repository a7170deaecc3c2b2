#!/usr/bin/env python3
"""While no node answers because the catalog may have been rolled back, it acknowledges an advertisement. The manual's cure then loses that (C3).

Trigger: as in replaced-nodes-vouch, two nodes are replaced while down, and return with members that were rolled back. Status says that nothing is being acknowledged.
A provider publishes, and goes away. The operator then finds the newer disks, and puts them back.
CONTROL=1: the provider publishes only after that.
"""

from rig import *

private_namespaces()


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    c.publish_cids("old", cids("old", 20))
    stale, spares = c.nodes[:2], [c.add_node().start() for _ in range(2)]
    wait("the spares", lambda: all(p.ready() for p in spares))
    for m in c.members:
        m.snapshot(m.dir + "-older")
    for p in stale:
        p.stop()
    for p in stale:
        wait("a replacement", lambda p=p: c.admin("group", "replace", p.name, check=False).returncode == 0)
    wait("a healthy cluster", c.healthy)

    def restart(folders: list[str], nodes: list[Process]) -> None:
        for p in c.procs:
            p.kill()
        for m, folder in zip(c.members, folders):
            m.dir = folder
        for p in c.members + c.workers + nodes:
            p.start()

    newer, content = [m.dir for m in c.members], cids("meanwhile", 20)
    publish = lambda: c.publish_cids("meanwhile", content, provider="other", timeout=10, check=False)
    c.workers[0].kill()
    c.workers[0].wipe()
    restart([folder + "-older" for folder in newer], stale)
    wait("the wait for the third node", lambda: "missing nodes" in c.status().get("stalled", ""))
    acknowledged = not CONTROL and publish()
    restart(newer, c.nodes[2:])
    wait("lookups", lambda: c.tally(cids("old", 20), via=c.nodes[2:])[0] == 20)
    if not acknowledged:
        wait("the acknowledgement", publish, 90)
    time.sleep(5)
    found, absent, failed = c.tally(content, via=c.nodes[2:])
    return found < 20, "acknowledged %s the wait; %d found, %d absent and %d failed" % ("during" if acknowledged else "after", found, absent, failed)


main(scenario)
