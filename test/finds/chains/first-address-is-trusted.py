#!/usr/bin/env python3
"""A stranger relays a provider's chain to an index before the provider announces it, and so becomes home. It then serves an earlier chain of the key,
whose removal wipes acknowledged content. MODE=listed: the provider lists its HTTP address in its advertisement, and that holds.
CONTROL=1: the provider announces first."""

from rig import *


def test():
    c, true, hs = Cluster().up(), Chain(), hashes("now", 50)
    other = Chain(true.key)
    other.ad(b"a", hashes("x", 5))
    other.ad(b"a", remove=True)
    own, relay = c.serve(true), c.serve(true)
    true.ad(b"a", hs, addrs=["/ip4/127.0.0.1/tcp/%d/http" % own.port if os.environ.get("MODE") == "listed" else "/dns4/a.example/tcp/1"])
    for s in (own, relay) if CONTROL else (relay, own):
        c.publish(s)
        wait("a request", lambda s=s: s.requests, 20, 0.05)
    time.sleep(1)
    relay.chain = other
    c.announce(relay)
    until(lambda: c.state(other.head) == "acknowledged", 8, 0.2)
    got = c.found(hs, true.id)
    return got != 50, "%d of 50 acknowledged hashes are found" % got


main(test)
