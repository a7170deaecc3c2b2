#!/usr/bin/env python3
"""An acknowledged advertisement of extended providers is still in every answer, and turns `unknown` (Indexed false) 10,000 advertisements later.
It takes about 3 minutes. CONTROL=1: 9,000 later advertisements instead of 10,500."""

from rig import *


def test():
    c = Cluster().up()
    ch = Chain()
    s = c.serve(ch)
    hs, e = hashes("a", 5), Key()
    ch.ad(b"a", hs)
    ad = ch.ad(extended=[(ch.key, [], b""), (e, ["/dns4/e.example/tcp/1"], b"")])
    c.publish(s)
    for i in range(9000 if CONTROL else 10500):
        ch.ad(b"a", metadata=BITSWAP)
    c.announce(s)
    c.await_state(ch.head, seconds=90)
    until(lambda: c.state(ad) == "unknown", 150, 1)
    state = c.state(ad)
    return state != "acknowledged", "it is %s, and its extended provider is in %d of 5 answers" % (state, c.found(hs, e.id))


main(test)
