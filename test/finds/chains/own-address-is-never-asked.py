#!/usr/bin/env python3
"""Under `skip-missing`, a relay that came first still has new entries skipped for good while the provider is down, if it has a second address.

The provider has announced two heads at its own address, and both are acknowledged. CONTROL=1: the relay has only one address.
Promise (I14, B1): a stranger's address only costs time.
Cause: askNewAddrs (fetch/fork.go) asks none once two addresses have served a head. So the provider's has served none, and othersAgree leaves it out.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, content = Cluster().up(), Chain(), hashes("new", 5)
    c.admin("provider", "skip-missing", "--all")
    relay, own = c.serve(chain), c.serve(chain)
    chain.ad(b"first", hashes("first", 5))
    c.publish(relay)
    others = [c.serve(chain) for _ in range(0 if CONTROL else 1)]
    for other in others:
        other.missing = relay.missing
        c.announce(other)
        wait("a relay to be asked", lambda: other.requests, 20, 0.05)
    chain.ad(b"between", hashes("between", 5))
    c.publish(relay)
    time.sleep(3)
    chain.ad(b"second", hashes("second", 5))
    c.publish(own)
    time.sleep(3)
    chain.ad(b"third", hashes("third", 5))
    c.publish(own)
    time.sleep(3)
    say("the provider's own address has had", own.requests, "requests")
    own.stop()
    relay.missing.add(str(chain.chunks(content)))
    ad = chain.ad(b"new", content)
    c.announce(relay)
    until(lambda: c.state(ad) in ("skipped", "acknowledged"), 20)
    print(c.chain_status(chain))
    if c.state(ad) == "acknowledged" and c.found(content, chain.id) != 5:
        return True, "the advertisement is acknowledged without its entries"
    own.start()
    c.announce(own)
    until(lambda: c.state(ad) == "acknowledged", 30)
    found = c.found(content, chain.id)
    return found != 5, "the advertisement is %s, and %d of 5 hashes are found" % (c.state(ad), found)


main(test)
