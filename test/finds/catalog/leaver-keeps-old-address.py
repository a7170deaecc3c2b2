#!/usr/bin/env python3
"""A replaced node that holds its group's last copy is of no use at a new address (C18, C11, O24).

Trigger: `group replace` gives a node's place to a spare. Before the spare has copied, the other two nodes lose their disks, and the
replaced node is restarted with its folder at another address. Status lists it as complete, but nobody copies from it, and the group
stays down. Status says that the others copy from it.
CONTROL=1: it is restarted at its old address.

Cause: movedNodes (catalog/reshape) looks only at Group.Nodes, and not at Group.Leavers. So does Peers.Entries (replica/repair).
"""

from rig import *

private_namespaces()


def scenario() -> tuple[bool, str]:
    c = (
        Cluster()
        .plan(member_flags=["--format", "ipni", "--log-retention", "1", "--outlast", "10s"], cache=64, patience=90, own_gids=True)
        .start()
        .await_healthy()
    )
    content = cids("content", 200)
    c.publish_cids("content", content)
    for i in range(6):  # The log no longer reaches back to its start, as in any index but a new one.
        c.publish_cids("%064d" % i, cids("later %d" % i, 40000))
    leaver, *others = c.nodes
    spare = c.add_node()
    for p in leaver, *others:  # This stands for a copy that takes a while.
        c.cut(spare, p)
    spare.start()
    wait("the replacement", lambda: c.admin("group", "replace", leaver.name, check=False).returncode == 0, 30, 0.5)
    c.publish_cids("after", cids("after", 1))
    for p in c.nodes[:3]:
        p.stop()
    for p in others:
        p.wipe()
    if not CONTROL:
        leaver.new_address()
    for p in c.nodes[:3]:
        p.start()
    c.heal()
    whole = until(lambda: all(p.ready() for p in [spare, *others]), 40, 0.5)
    say("status:", *c.problems() or ["Healthy"])
    say([n for n in c.status()["nodes"] if n["name"] == leaver.name])
    return not whole, "found, absent, failed: %s" % (c.tally(content),)


main(scenario)
