#!/usr/bin/env python3
"""Under `skip-missing`, a stranger who relayed a chain first has new entries skipped for good while the provider is down.
CONTROL=1: the provider stays up."""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, content = Cluster().up(), Chain(), hashes("new", 5)
    c.admin("provider", "skip-missing", "--all")
    relay, own = c.serve(chain), c.serve(chain)
    chain.ad(b"first", hashes("first", 5))
    c.publish(relay)
    chain.ad(b"second", hashes("second", 5))
    c.publish(own)
    wait("the provider's own address to be asked", lambda: own.requests > 1, 10, 0.05)
    if not CONTROL:
        own.stop()
    relay.missing.add(str(chain.chunks(content)))
    ad = chain.ad(b"new", content)
    c.announce(relay)
    until(lambda: c.state(ad) in ("skipped", "acknowledged"), 8)
    print(c.chain_status(chain))
    if c.state(ad) == "acknowledged" and c.found(content, chain.id) != 5:
        return True, "the advertisement is acknowledged without its entries"
    if not CONTROL:
        own.start()
    c.announce(own)
    until(lambda: c.state(ad) == "acknowledged", 30)
    found = c.found(content, chain.id)
    return found != 5, "the advertisement is %s, and %d of 5 hashes are found" % (c.state(ad), found)


main(test)
