#!/usr/bin/env python3
"""A restarted chain's first advertisement is acknowledged with no effect, if its provider has ever had another publisher (B1, C1).

Publisher B adds a context and removes it. It loses its state, and advertises the context again with the same bytes. The manual says that such a
repeat is `waiting`. But an earlier publisher, long since stopped and revoked, once served a chain of its own, so it reads `acknowledged` for good.
CONTROL=1: there was no earlier publisher."""

from rig import *


def test():
    c, p, a, b, content = Cluster().up(), Key(), Chain(), Chain(), hashes("content", 50)
    sa, sb = c.serve(a), c.serve(b)
    if not CONTROL:
        c.admin("provider", "allow-publisher", p.id, a.id)
        a.ad(b"old", hashes("old", 5), provider=p.id)
        c.publish(sa)
        sa.stop()
        c.admin("provider", "revoke-publisher", p.id, a.id)
    c.admin("provider", "allow-publisher", p.id, b.id)
    b.ad(b"deal", content, provider=p.id)
    b.ad(b"deal", remove=True, provider=p.id)
    c.publish(sb)
    b.head = None
    again = b.ad(b"deal", content, provider=p.id)
    c.announce(sb)
    wait("a worker to see the repeat", lambda: c.chain_status(b).get("State") == "unfollowed", 20, 0.05)
    time.sleep(5)
    state, found = c.state(again), c.found(content, p.id)
    return state == "acknowledged" and found < 50, "the advertisement is %s, and %d of its 50 hashes are found" % (state, found)


main(test)
