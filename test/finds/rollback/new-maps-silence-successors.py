#!/usr/bin/env python3
"""Nodes that hold what a rolled-back catalog has lost report to it, and lookups go on saying "nobody" (C4).

Trigger: as in replaced-nodes-vouch, two nodes are replaced while down, more is published, the members are rolled back, and the worker has a new folder.
After a mistaken `catalog trust` the old nodes give stale answers, which docs/catalog.md allows only until a node that has later changes reports.
The operator replaces the third node, which is down, and rotates the key until the shard map has the lost one's version. Then all three nodes with the changes return.
MODE=disputed: the two successors run from the start, and rightly stop all lookups. The old nodes then restart at new addresses, as pods do. That ends the dispute, with no command.
CONTROL=1: no key is rotated, or the addresses stay, and all lookups fail.
"""

from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "later")


def scenario() -> tuple[bool, str]:
    c = Cluster()

    def version() -> int:
        return c.status()["map"]["version"]

    def replace(p: Process) -> None:
        wait("a replacement", lambda: c.admin("group", "replace", p.name, check=False).returncode == 0)

    c.plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    c.publish_cids("old", cids("old", 20))
    stale, third, successors = c.nodes[:2], c.nodes[2], [c.add_node().start() for _ in range(2)]
    wait("the spares", lambda: all(p.ready() for p in successors))
    for m in c.members:
        m.snapshot(m.dir + "-older")
    for p in stale:
        p.stop()
    for p in stale:
        replace(p)
    wait("a healthy cluster", c.healthy)
    later = cids("later", 20)
    c.publish_cids("later", later)
    lost = version()
    for p in c.procs:
        p.kill()
    for m in c.members:
        m.dir += "-older"
    c.workers[0].wipe()
    for p in c.members + stale + c.workers + (successors if MODE == "disputed" else [c.add_node()]):
        p.start()
    returning = [third, *successors]
    if MODE == "disputed":
        returning = []
        wait("the dispute", lambda: "knows of a shard map" in c.status().get("stalled", ""))
        for p in stale * 2:
            p.stop()
            if not CONTROL:
                p.new_address()
            p.start()
            time.sleep(4)
            say(p.name, "has restarted; the map has version", version())
    else:
        wait("the operator's word", lambda: c.admin("catalog", "trust", check=False).returncode == 0)
        wait("the old nodes", lambda: all(p.ready() for p in stale))
        replace(third)
        wait("a healthy cluster", c.healthy)
    for _ in range(0 if CONTROL or MODE != "later" else 4):
        if version() >= lost:
            break
        say("the map has version %d, and the lost one %d: rotating the key" % (version(), lost))
        c.admin("key", "rotate")
        time.sleep(1)
    say("the map has version %d, and the lost one %d" % (version(), lost))
    for p in returning:
        p.start()
    time.sleep(10)
    found, absent, failed = c.tally(later, via=stale)
    say("found, absent, failed:", (found, absent, failed), "; status:", c.problems())
    return absent > 0, "10 s after the nodes with the changes returned, %d of 20 lookups of acknowledged content got an empty answer" % absent


main(scenario)
