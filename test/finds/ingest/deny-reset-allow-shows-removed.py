#!/usr/bin/env python3
"""Removed content shows again while a chain is read again, after `provider deny`, `provider reset` and, later, `provider allow`.

Provider P is published by Q. It adds context "gone", adds "kept", and removes "gone". The operator denies and resets P. Q's chain is
read again at once, rejects everything, and so ends its guard. 135 s later, once the catalog has swept, the operator allows P.
The chain is applied from its start with no guard. While Q is slow to serve "kept", the removed hashes are in answers.
CONTROL=1: the reset comes after the allow."""

from rig import *


def test():
    c, q, p = Cluster().up(), Chain(), Key()
    s, gone = c.serve(q), hashes("gone", 20)
    c.admin("provider", "allow-publisher", p.id, q.id)
    q.ad(b"first", hashes("first", 5), provider=p.id)
    q.ad(b"gone", gone, provider=p.id)
    kept = q.ad(b"kept", hashes("kept", 5), provider=p.id)
    removal = q.ad(b"gone", remove=True, provider=p.id)
    c.publish(s)
    c.admin("provider", "deny", p.id)
    if not CONTROL:
        c.admin("provider", "reset", p.id)
        c.await_state(removal, "hidden")
    time.sleep(135)
    slow = str(q.entries_of[kept])
    s.hook = lambda name, h: name == slow and h.answer(503)
    c.admin("provider", "allow", p.id)
    if CONTROL:
        c.admin("provider", "reset", p.id)
    back = until(lambda: c.found(gone, p.id), 10)
    s.hook = None
    c.announce(s)
    c.await_state(removal)
    return back, "while the chain was read again, %d of 20 hashes whose removal had been acknowledged were found; at its end %d" % (back, c.found(gone, p.id))


main(test)
