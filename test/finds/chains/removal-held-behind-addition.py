#!/usr/bin/env python3
"""A reader sees an addition without the removal before it. Neither is rejected, skipped or superseded (B3, C5).

The chain: add `short` (whose entries the publisher has dropped), remove `old`, add `new`, add `slow` (503 for now), remove `short`.
`short` is superseded, so nodes keep `old`, but `new` shows. That lasts as long as `slow` takes. CONTROL=1 serves `short`."""

from rig import *


def test():
    c, p, old, new = Cluster().up(), Chain(), hashes("old", 50), hashes("new", 50)
    s = c.serve(p)
    p.ad(b"old", old)
    c.publish(s)
    short = p.ad(b"short", hashes("short", 5))
    removal = p.ad(b"old", remove=True)
    p.ad(b"new", new)
    slow = str(p.entries_of[p.ad(b"slow", hashes("slow", 5))])
    p.ad(b"short", remove=True)
    if not CONTROL:
        s.missing.add(str(p.entries_of[short]))
    s.hook = lambda name, handler: name == slow and handler.answer(503)
    c.announce(s)
    if not until(lambda: c.found(new, p.id), 30, 0.5):
        return False, "the addition waits too"
    time.sleep(10)
    found = c.found(old, p.id)
    return found, "10 s after the addition showed, %d of 50 hashes of the removal before it are found; that is %s" % (found, c.state(removal))


main(test)
