#!/usr/bin/env python3
"""A chain ends in stage 1 of a `publish --replace` (temporary context, notice), as after a run that was cut short. The context is live and acknowledged.
The operator runs `provider reset --forget`, and the server answers 500 for the context's entries for 8 s. The notice, which "removes nothing",
gets the context superseded for good: the head is acknowledged, and its hashes read as nobody's. CONTROL=1 leaves the notice out."""

from rig import *


def test():
    c, p, old, new = Cluster().up(), Chain(), hashes("old", 50), hashes("new", 50)
    ad = p.ad(b"site", old)
    s = c.serve(p)
    c.publish(s)
    notice = b"replacing-" + hashlib.sha256(b"site").hexdigest()[:16].encode()
    p.ad(notice + b"0" * 16 + b"A" * 16, new)
    if not CONTROL:
        p.ad(notice, remove=True)
    c.publish(s)
    wait("the content before the reset", lambda: c.found(old, p.id) == 50, 5, 0.05)
    s.hook = lambda name, h: name == str(p.entries_of[ad]) and h.answer(500)
    order = c.forget(p.id)
    for _ in range(4):
        c.announce(s)
        time.sleep(2)
        if (got := c.found(old, p.id)) != 50:
            return True, "%d of 50 hashes that nothing removed are found while their entries fail" % got
    s.hook = None
    for _ in range(6):
        c.announce(s)
        if succeeds(order, 5):
            break
    else:
        return True, "the order has not ended: " + c.rebuild(p.id)
    got = c.found(old, p.id)
    return got != 50, "%d of 50 hashes that nothing removed are found; their advertisement is %s, the head %s" % (got, c.state(ad), c.state(p.head))


main(test)
