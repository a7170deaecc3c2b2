#!/usr/bin/env python3
"""A provider that once published for itself is never read anew while its old server says that its chain is empty (C11).

The provider moves to publisher B. Its own server stays up with its state wiped, and so answers 204 for the head. After
`provider reset --forget`, B waits for it "unless the operator revokes that one". `revoke-publisher` succeeds and changes nothing.
CONTROL=1: the old server is stopped."""

from rig import *


def test():
    c, a, b, content = Cluster().up(), Chain(), Chain(), hashes("content", 50)
    sa, sb = c.serve(a), c.serve(b)
    a.ad(b"first", hashes("first", 50))
    c.publish(sa)
    c.admin("provider", "allow-publisher", a.id, b.id)
    b.ad(b"content", content, provider=a.id)
    c.publish(sb)
    a.head = None
    if CONTROL:
        sa.stop()
    reset = c.forget(a.id)
    if not succeeds(reset, 20):
        print(c.rebuild(a.id), "\nthe old chain:", c.chain_status(a))
        for order in ("revoke-publisher", a.id, a.id), ("skip", a.id), ("skip", b.id):
            r = c.admin("provider", *order, check=False)
            print(order[0], "exits", r.returncode, (r.stdout + r.stderr).strip()[:200])
        if not succeeds(reset, 70):
            return True, "the order has not ended: " + c.rebuild(a.id)
    found = c.found(content, a.id)
    return found < 50, "the present chain is %s, and %d of its 50 hashes are found" % (c.chain_status(b).get("State"), found)


main(test)
