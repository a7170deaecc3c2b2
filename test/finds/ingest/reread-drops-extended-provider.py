#!/usr/bin/env python3
"""Reading a chain again loses acknowledged extended providers, if a later advertisement that has no effect names others.

Advertisement 1 has entries and lists extended provider E. Advertisement 2, for the same context, has a list too, but its entries
are missing and it is skipped (`skip-missing`), so E stays. The chain has also removed some other context. After `provider reset`,
1 is acknowledged again, 2 is skipped again, and E is in no answer.
CONTROL=1: advertisement 2 has no list."""

from rig import *


def test():
    c, p, e = Cluster().up(), Chain(), Key()
    s, hs = c.serve(p), hashes("c", 20)
    listing = [(p.key, ["/dns4/a.example/tcp/1"], b""), (e, ["/dns4/e.example/tcp/1"], HTTP)]
    c.admin("provider", "skip-missing", p.id)
    p.ad(b"x", hashes("x", 1))
    p.ad(b"x", remove=True)
    first = p.ad(b"c", hs, extended=listing)
    second = p.ad(b"c", hashes("lost", 5), extended=None if CONTROL else listing)
    s.missing.add(str(p.entries_of[second]))
    p.ad(b"y", hashes("y", 1))
    c.publish(s)
    if c.found(hs, e.id) != 20:
        raise SetupFailed("E is not listed")
    c.reset(p.id)
    c.await_state(p.head)
    listed = c.found(hs, e.id)
    return listed < 20, "read again: advertisement 1 is %s, 2 is %s, and E is listed for %d of 20 hashes" % (c.state(first), c.state(second), listed)


main(test)
