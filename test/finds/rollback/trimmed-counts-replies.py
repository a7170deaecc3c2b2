#!/usr/bin/env python3
"""A node deletes its store after three "trimmed" replies from two members, while the third is sending it the log.

It breaks no promise here: the node is behind by more than --log-retention, and refills. Only the leader can still feed it, from
memory, since both followers were restarted. The leader's large packets to it are held to 1 MB/s.
CONTROL=1 leaves the link alone: the node is fed, and keeps its store.
"""

from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(member_flags=["--log-retention", "1"], cache=64, patience=90, own_gids=True).start().await_healthy()
    content, node = cids("content", 20000), c.nodes[2]
    c.publish_cids("content", content)
    node.stop()
    for i in range(4):
        c.publish_cids("more-%d" % i, cids("more-%d" % i, 30000))
    leader = c.leader()
    for m in c.members:
        if m is not leader:
            m.stop(), m.start()
            wait("the member", m.ready, 30)
    if not CONTROL:
        c.nft(
            "table inet slow { chain out { type filter hook output priority 0;\n"
            "tcp sport %d meta length > 8000 limit rate over 1 mbytes/second drop\n}\n}\n" % leader.mesh_port
        )
    node.start()
    wait("the node", node.ready, 60)
    wiped = node.logged("starting again with an empty store")
    return wiped > 0, "the node deleted its store %d times; (found, absent, failed) = %s" % (wiped, c.tally(content[:200]))


main(scenario)
