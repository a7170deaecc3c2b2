#!/usr/bin/env python3
"""Under `skip-missing`, a stranger with no key makes the index drop a provider's removal and additions for good.

The provider makes three advertisements (a removal, an addition, another), and its server is down for some seconds. The stranger
announces its own address under the provider's ID, serves the provider's public head and newest advertisement, and answers
404 for the one before. The worker takes that for the provider's word, although the provider's own address only refused the connection.
CONTROL=1: the stranger answers 500 instead, and everything is applied once the provider is back."""

from rig import *


def test():
    c, p = Cluster().up(), Chain()
    c.admin("provider", "skip-missing", "--all")
    real, stranger, old, new = c.serve(p), c.serve(p), hashes("old", 20), hashes("new", 20)
    p.ad(b"old", old)
    c.publish(real)
    p.ad(b"old", remove=True)
    withheld = p.ad(b"new", new)
    p.ad(b"newest", hashes("newest", 1))
    stranger.frozen_head = p.signed_head()
    stranger.hook = lambda name, h: name == str(withheld) and h.answer(500 if CONTROL else 404)
    real.stop()
    c.announce(stranger)
    until(lambda: c.state(withheld) == "skipped", 12)
    stranger.stop()
    real.start()
    p.ad(b"later", hashes("later", 1))
    c.publish(real)
    stays, found = c.found(old, p.id), c.found(new, p.id)
    return (
        stays or found < 20,
        "the provider serves its whole chain and its head is acknowledged; %d of 20 removed hashes are still found, and %d of 20 added ones" % (stays, found),
    )


main(test)
