#!/usr/bin/env python3
"""A provider's server is down for 30 s, and a stranger replays an earlier chain of its key, which gave it an extended provider.
A provisional branch may not change the provider's extended providers, but does if it has none now. So every hash
that the true chain has advertised lists a peer that never had it. CONTROL=1: the true chain has an extended provider."""

from rig import *


def test():
    c, true, hs = Cluster().up(), Chain(), hashes("now", 50)
    earlier, former = Chain(true.key), Key()
    itself = (true.key, ["/dns4/a.example/tcp/1"], BITSWAP)
    earlier.ad(extended=[itself, (former, ["/dns4/former.example/tcp/1"], BITSWAP)])
    true.ad(b"a", hs)
    if CONTROL:
        true.ad(extended=[itself, (Key(), ["/dns4/b.example/tcp/1"], BITSWAP)])
    home, stranger = c.serve(true), c.serve(earlier)
    c.publish(home)
    home.stop()
    until(lambda: c.announce(stranger) or until(lambda: c.state(earlier.head) == "acknowledged", 2, 0.2), 45)
    got = c.found(hs, former.id)
    return got > 0, "%d of the true chain's 50 hashes list the former peer; the stranger's head is %s" % (got, c.state(earlier.head))


main(test)
