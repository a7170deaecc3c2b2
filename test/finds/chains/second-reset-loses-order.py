#!/usr/bin/env python3
"""A second `provider reset --forget`, before the first has come to the later publisher, loses the order of the publishers.

Publisher A adds contexts, and its successor B removes one. Both answer throughout, A within 0.3 s. The order is repeated while
A's chain is half read. B then does not wait for A, and the removed context comes back for good. CONTROL=1 gives the order once."""

from rig import *


def test():
    c, provider, a, b = Cluster().up(), Key(), Chain(), Chain()
    sa, sb, gone, first = c.serve(a), c.serve(b), hashes("gone", 50), hashes("first", 50)
    for p in (a, b):
        c.admin("provider", "allow-publisher", provider.id, p.id)
    a.ad(b"first", first, provider=provider.id)
    slow = a.entries_of[a.ad(b"gone", gone, provider=provider.id)]
    c.publish(sa)
    b.ad(b"gone", remove=True, provider=provider.id)
    c.publish(sb)
    half_read = threading.Event()
    sa.hook = lambda name, handler: (half_read.set() or time.sleep(6)) if name == str(slow) else time.sleep(0.3)
    order = c.forget(provider.id)
    wait("the entries to be asked for again", half_read.is_set, 30, 0.05)
    if not CONTROL:
        c.admin("provider", "reset", provider.id, "--forget")
    wait("the order", lambda: succeeds(order), 0)
    for p in (a, b):
        c.await_state(p.head, seconds=100)
    time.sleep(2)
    found = c.found(gone, provider.id)
    return found, "%d of 50 removed hashes are found, and the removal is %s" % (found, c.state(b.head))


main(test)
