#!/usr/bin/env python3
"""`allow-publisher` does not read again an advertisement that was rejected for lack of just that right.

Q publishes for P. P signs its advertisement, and also the entry of its extended provider E. That is rejected, since P may not sign
for E. The operator runs `provider allow-publisher E P`. Only the chains of E and P are rewound, so the advertisement, which is
its chain's newest, stays rejected. CONTROL=1: P is its own publisher."""

from rig import *


def test():
    c, q, e = Cluster().up(), Chain(), Key()
    p, hs = q.key if CONTROL else Key(), hashes("c", 20)
    if not CONTROL:
        c.admin("provider", "allow-publisher", p.id, q.id)

    class SignedByP:
        id, envelope = e.id, p.envelope

    ad = q.ad(b"c", hs, provider=p.id, signer=p, extended=[(p, [], b""), (SignedByP, ["/dns4/e.example/tcp/1"], b"")])
    s = c.serve(q)
    c.announce(s)
    c.await_state(ad, "rejected")
    c.admin("provider", "allow-publisher", e.id, p.id)
    c.announce(s)
    until(lambda: c.state(ad) == "acknowledged", 15)
    return c.state(ad) != "acknowledged", "after allow-publisher the advertisement is %s, and %d of 20 hashes are found" % (c.state(ad), c.found(hs, p.id))


main(test)
