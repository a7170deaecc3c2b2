#!/usr/bin/env python3
"""As restarted-chain-repeats-itself, but the old chain was long, or was once reset. Then the whole new chain waits, new content too.
MODE=reset (default): the old chain had a removal, and the provider was reset once. MODE=long: it has 10,500 advertisements (3 minutes).
CONTROL=1: the new chain's first advertisement differs by one more address."""

from rig import *

MODE = os.environ.get("MODE", "reset")


def test():
    c = Cluster().up()
    old = Chain()
    s = c.serve(old)
    a, d = hashes("a", 50), hashes("d", 50)
    one = ["/dns4/one.example/tcp/1"]
    old.ad(b"a", a, addrs=one)
    gone = old.ad(b"x", hashes("x", 5))
    old.ad(b"x", remove=True)
    for i in range(10500 if MODE == "long" else 0):
        old.ad(b"a", metadata=BITSWAP)
    c.announce(s)
    c.await_state(old.head, seconds=90)
    if MODE == "long":
        wait("the sweep", lambda: c.state(gone) == "unknown", 200, 0.05)
    else:
        c.reset(old.id)
        c.await_state(old.head)
    new = s.chain = Chain(old.key)
    new.ad(b"a", a, addrs=one + ["/dns4/more.example/tcp/1"] * CONTROL)
    second = new.ad(b"d", d, addrs=one)
    c.announce(s)
    until(lambda: c.state(second) == "acknowledged", 20)
    n = c.found(d, new.id)
    status = c.ad_status(second)
    return n < 50, "the second advertisement is %s, with %d of 50 found: %s" % (status["State"], n, status.get("Reason", ""))


main(test)
