#!/usr/bin/env python3
"""One `allow-publisher`, and no reset, fork or replay, stops a chain of two providers for good.

Q's chain has 10,400 advertisements of B's and then one of A's. Q gets its right for B late, so B's are applied after A's. All is
acknowledged. About two minutes later the catalog sweeps some of B's old rows. From then on every new head is refused as an old one.
CONTROL=1: Q has the right from the start. The script waits for the same sweep."""

from rig import *


def test():
    c, q, a, b = Cluster().up(), Chain(), Key(), Key()
    s, hs = c.serve(q), hashes("a", 20)

    def right(provider):
        c.admin("provider", "allow-publisher", provider.id, q.id)

    right(a)
    if CONTROL:
        right(b)
    updates = [q.ad(b"b", metadata=BITSWAP, provider=b.id) for i in range(300)]
    for i in range(10100):
        last = q.ad(b"c%d" % i, hashes("b%d" % i, 1), provider=b.id)
    q.ad(b"a", hs, provider=a.id)
    c.announce(s)
    c.await_state(q.head, seconds=90)
    right(b)
    c.await_state(last, seconds=90)
    until(lambda: any(c.state(ad) == "unknown" for ad in updates[1::5]), 200, 2)
    removal = q.ad(b"a", remove=True, provider=a.id)
    c.announce(s)
    done = until(lambda: c.state(removal) == "acknowledged", 20)
    print(c.chain_status(q))
    return not done, "A's next advertisement, a removal, is %s, and %d of its 20 hashes are found" % (c.state(removal), c.found(hs, a.id))


main(test)
