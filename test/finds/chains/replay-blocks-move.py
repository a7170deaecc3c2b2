#!/usr/bin/env python3
"""A provider follows providers.md: it stops its old server, and announces a new chain at a new HTTP address. A stranger (or a stale mirror) has
announced an address that replays the last signed head. That one stands in for home, and the new chain is never followed,
although it lists its host, which by its name is not the stranger's.
MODE=unlisted: it lists no host, so it must wait until the operator accepts it.
CONTROL=1: the stranger's address is announced, but dead."""

from rig import *

UNLISTED = os.environ.get("MODE") == "unlisted"


def test():
    c, old, hs = Cluster().up(), Chain(), hashes("new", 50)
    old.ad(b"a", hashes("a", 5))
    s, t = c.serve(old), c.serve(old)
    c.publish(s)
    if CONTROL:
        t.stop()
    s.stop()
    c.announce(t)
    time.sleep(4)
    new = Chain(old.key)
    ad, home, began = new.ad(b"n", hs, addrs=[] if UNLISTED else ["/dns4/localhost/tcp/4001"]), c.serve(new), time.time()
    home.multiaddr = lambda: with_peer(b"\x36\x09localhost" + http_addr(home.port)[5:], old.key)  # /dns4/localhost in place of /ip4
    c.announce(home)
    if UNLISTED and not c.accept_when_asked(new, lambda: c.found(hs, old.id) == 0):
        return True, "it does not wait for `provider accept`: %s" % c.chain_status(new)
    for _ in range(9):
        c.announce(home)
        if until(lambda: c.state(ad) == "acknowledged", 10, 0.2):
            break
    got = c.found(hs, old.id)
    print(c.chain_status(new))
    return got != 50, "after %.0f s the new chain is %s, with %d of 50 found" % (time.time() - began, c.state(ad), got)


main(test)
