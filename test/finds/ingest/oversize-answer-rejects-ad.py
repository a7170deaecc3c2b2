#!/usr/bin/env python3
"""A stranger with no key makes the index reject an honest provider's advertisements for good.

The stranger announces its own address under the provider's ID, relays the provider's public head and
advertisements, and answers each request for entries with 9 MiB of zeros. The worker takes those bytes,
which it never checks against the CID, for the provider's block, and rejects the advertisement as invalid.
MODE=first (default): the stranger announces before the provider's first announce. The provider is up throughout.
MODE=blip: the provider is already followed, and its server is down for some seconds after it made an advertisement.
CONTROL=1: the stranger's wrong answer is 1 MiB, so it is seen to be corrupt, and all content arrives."""

from rig import *


def test():
    c, p, blip = Cluster().up(), Chain(), os.environ.get("MODE") == "blip"
    real, stranger = c.serve(p), c.serve(p)
    if blip:
        p.ad(b"old", hashes("old", 10))
        c.publish(real)
    hs = hashes("content", 300)
    ads = [p.ad(b"ctx%d" % i, hs[i * 100 :][:100]) for i in range(3)]
    stranger.frozen_head = p.signed_head()  # public, as the advertisements are
    entries = {str(p.entries_of[a]) for a in ads}
    stranger.hook = lambda name, h: name in entries and h.answer(200, bytes((1 if CONTROL else 9) << 20))
    if blip:
        real.stop()
    c.announce(stranger)
    until(lambda: c.state(ads[-1]) == "rejected", 6)
    stranger.stop()
    if blip:
        real.start()
    p.ad(b"later", hashes("later", 10))
    c.announce(real)
    c.await_state(p.head, seconds=90)
    print(c.ad_status(ads[0]))
    found, states = c.found(hs, p.id), [c.state(a) for a in ads]
    return found < len(hs), "the provider's newest advertisement is acknowledged; its three before are %s, and %d of their %d hashes are found" % (
        states,
        found,
        len(hs),
    )


main(test)
