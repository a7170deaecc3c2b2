#!/usr/bin/env python3
"""One publisher serves providers A and B, and is replaced by another key that serves the same chain. A is reset, then the new key is allowed.
Its walk ends at B's advertisement, so A's earlier content is gone for good, while A's newest is acknowledged.
CONTROL=1: the new key is allowed before the reset."""

from rig import *


def test():
    c = Cluster().up()
    ch = Chain()
    s = c.serve(ch)
    A, B = Key(), Key()
    hs = hashes("a", 100)
    for p in (A, B):
        c.admin("provider", "allow-publisher", p.id, ch.id)
    first = ch.ad(b"1", hs, provider=A.id, signer=A)
    ch.ad(b"1", hashes("b", 5), provider=B.id, signer=B)
    ch.ad(b"2", hashes("a2", 5), provider=A.id, signer=A)
    c.publish(s)
    s.stop()
    new = Chain()
    new.blocks, new.head = ch.blocks, ch.head

    def allow():
        for p in (A, B):
            c.admin("provider", "allow-publisher", p.id, new.id)

    if CONTROL:
        allow()
    await_end = c.begin_reset(A.id)
    allow()
    t = c.serve(new)
    c.publish(t)
    new.ad(b"3", hashes("a3", 5), provider=A.id, signer=A)
    c.publish(t)
    await_end()
    n = c.found(hs, A.id)
    line = "A's newest is %s and the chain %s; its first is %s, with %d of 100 found" % (c.state(new.head), c.chain_status(new)["State"], c.state(first), n)
    c.reset(A.id)
    c.await_state(new.head)
    print("after a second reset:", c.found(hs, A.id))
    return n < 100, line


main(test)
