#!/usr/bin/env python3
"""A rebuild forgets the branches that a chain has abandoned. If the publisher's own address later serves the head of one, as a stale
cache may, that is followed as a fork, and its old removal wipes content that was added since.

CONTROL=1 leaves out the rebuild, so the old head is known to be applied."""

from rig import *


def test():
    c, chain, site = Cluster().up(), Chain(), hashes("site", 20)
    server = c.serve(chain)
    trunk = chain.ad(b"trunk", hashes("trunk", 1))
    abandoned = chain.ad(b"site", remove=True)
    c.publish(server)
    chain.head = trunk
    chain.ad(b"site", site)
    c.publish(server)
    if not CONTROL:
        wait("the rebuild", lambda: succeeds(c.forget(chain.id)), 0)
    chain.head = abandoned
    c.announce(server)
    until(lambda: c.found(site, chain.id) < len(site), 15, 0.5)
    found = c.found(site, chain.id)
    return found < len(site), "%d of %d acknowledged hashes are found" % (found, len(site))


main(test)
