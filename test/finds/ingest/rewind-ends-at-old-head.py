#!/usr/bin/env python3
"""One old head, served for a moment after `provider reset`, loses a provider's content for good on a chain of two providers.

Q publishes for A and B, and has never removed anything. The operator resets A while Q's server is down, and for those seconds
another address serves an old signed head (a lagging copy, or anyone's replay). Reaching that head ends the rereading. The walk from the
true head then stops at B's advertisement, which is still applied, so A's advertisements in between are never read again.
CONTROL=1: nobody serves the old head."""

from rig import *


def test():
    c, q, a, b = Cluster().up(), Chain(), Key(), Key()
    for provider in a, b:
        c.admin("provider", "allow-publisher", provider.id, q.id)
    s, copy, hs = c.serve(q), c.serve(q), hashes("a", 100)
    first = q.ad(b"first", hashes("first", 5), provider=a.id)
    copy.frozen_head = q.signed_head()
    ad = q.ad(b"a", hs, provider=a.id)
    q.ad(b"b", hashes("b", 5), provider=b.id)
    c.publish(s)
    s.stop()
    await_end = c.begin_reset(a.id)
    if not CONTROL:
        c.announce(copy, first)
        c.await_state(first)
    time.sleep(2)
    copy.stop()
    s.start()
    q.ad(b"later", hashes("later", 5), provider=a.id)
    c.publish(s)
    await_end()
    found = c.found(hs, a.id)
    return found < 100, "A's newest advertisement is acknowledged and the chain is %s; its earlier one is %s, and %d of its 100 hashes are found" % (
        c.chain_status(q).get("State"),
        c.state(ad),
        found,
    )


main(test)
