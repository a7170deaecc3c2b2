#!/usr/bin/env python3
"""Under `skip-missing`, a relay that came first still has new entries skipped for good while the provider is down, if it has eight more addresses.

The provider's own address has served a head. The workers restart while it is down. CONTROL=1: the relay has seven more.
Promise (I14, B1; ingestion.md): an unconfirmed primary's 404 counts only if the other addresses that have served a head agree.
Cause: keepCopies (fetch/copies.go) has no room for the provider's address, so the next worker does not know of it, and othersAgree is true.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, content = Cluster().up(), Chain(), hashes("new", 5)
    c.admin("provider", "skip-missing", "--all")
    relay, own = c.serve(chain), c.serve(chain)
    chain.ad(b"first", hashes("first", 5))
    c.publish(relay)
    others = [c.serve(chain) for _ in range(7 if CONTROL else 8)]
    for other in others:
        other.missing = relay.missing
        c.announce(other)
        wait("a relay to be asked", lambda: other.requests, 20, 0.05)
    chain.ad(b"between", hashes("between", 5))
    c.publish(relay)
    time.sleep(3)
    chain.ad(b"second", hashes("second", 5))
    c.publish(own)
    wait("the provider's own address to be asked", lambda: own.requests or c.announce(own) or time.sleep(3), 150, 0.05)
    chain.ad(b"third", hashes("third", 5))
    c.publish(own)
    time.sleep(3)
    say("the provider's own address has had", own.requests, "requests")
    own.stop()
    for worker in c.workers:
        worker.kill()
    for worker in c.workers:
        worker.start()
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
