#!/usr/bin/env python3
"""A chain is shared by providers A and B. A mirror that may speak only for A lacks one advertisement, which the operator skips. The true publisher
serves everything and has no such order, yet B's addition and removal are lost for good, and B's later advertisement is acknowledged.
MODE=skip: the mirror has no `skip-missing`. CONTROL=1: the mirror lacks nothing."""

from rig import *

MODE = os.environ.get("MODE", "standing")


def test():
    c = Cluster().up()
    ch = Chain()
    s = c.serve(ch)
    A, B = Key(), Key()
    added, removed = hashes("new", 50), hashes("old", 50)
    mirror = Chain()
    mirror.blocks = ch.blocks
    m = c.serve(mirror)
    for p, publisher in ((A, ch), (B, ch), (A, mirror)):
        c.admin("provider", "allow-publisher", p.id, publisher.id)
    if MODE == "standing":
        c.admin("provider", "skip-missing", mirror.id)
    ch.ad(b"old", removed, provider=B.id, signer=B)
    c.publish(s)
    removal = ch.ad(b"old", remove=True, provider=B.id, signer=B)
    addition = ch.ad(b"new", added, provider=B.id, signer=B)
    lacking = ch.ad(b"1", hashes("a1", 5), provider=A.id, signer=A)
    mirror.head = ch.ad(b"2", hashes("a2", 5), provider=A.id, signer=A)
    if not CONTROL:
        m.missing.add(str(lacking))
    (c.publish if CONTROL else c.publish_pruned)(m)
    ch.ad(b"later", hashes("later", 5), provider=B.id, signer=B)
    c.publish(s)
    time.sleep(3)
    got = c.found(removed, B.id), c.found(added, B.id)
    return got != (0, 50), "B's newest is %s and the chain %s; its removal is %s (%d of 50 still found), its addition %s (%d of 50 found)" % (
        c.state(ch.head),
        c.chain_status(ch)["State"],
        c.state(removal),
        got[0],
        c.state(addition),
        got[1],
    )


main(test)
