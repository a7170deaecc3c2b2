#!/usr/bin/env python3
"""A provider puts a million hashes in one chunk (36 MB), and then withdraws another context. 202b94c rejected the first and went on.
Now the chain waits for good, and calls the block corrupt. CONTROL=1: 800,000 hashes (29 MB), which are rejected."""

from rig import *


def test():
    c, p, hs = Cluster().up(), Chain(), hashes("a", 50)
    s = c.serve(p)
    p.ad(b"a", hs)
    c.publish(s)
    big = p.ad(b"big", p.chunks(hashes("big", 800_000 if CONTROL else 1_000_000), size=10**7))
    ad = p.ad(b"a", remove=True)
    c.announce(s)
    until(lambda: c.state(ad) == "acknowledged", 30)
    left, status = c.found(hs, p.id), c.ad_status(big)
    return left > 0, "the large one is %s (%s); the removal is %s, and %d of 50 removed hashes are found" % (
        status["State"],
        status.get("Reason"),
        c.state(ad),
        left,
    )


main(test)
