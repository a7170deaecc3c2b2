#!/usr/bin/env python3
"""A provider's HAMT has a node of 4.7 MB below its root, and it then withdraws another context. 202b94c rejected the first and went on.
Now the chain waits for good, and calls the block corrupt. CONTROL=1: a node of 3.7 MB, which is rejected."""

from rig import *


def test():
    c, p, hs = Cluster().up(), Chain(), hashes("a", 50)
    s = c.serve(p)
    p.ad(b"a", hs)
    c.publish(s)
    node = p.put([b"\xff", [[[h, True] for h in hashes("big", 100_000 if CONTROL else 125_000)]]])
    big = p.ad(b"big", p.put({"hashAlg": 0x22, "bucketSize": 3, "hamt": [b"\xff", [node]]}))
    ad = p.ad(b"a", remove=True)
    c.announce(s)
    until(lambda: c.state(ad) == "acknowledged", 25)
    left, status = c.found(hs, p.id), c.ad_status(big)
    return left > 0, "the large one is %s (%s); the removal is %s, and %d of 50 removed hashes are found" % (
        status["State"],
        status.get("Reason"),
        c.state(ad),
        left,
    )


main(test)
