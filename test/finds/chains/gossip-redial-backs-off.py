#!/usr/bin/env python3
"""The gossip peer is down for 100 s. The workers are meant to redial every 5 s, but stay away long after it is back, and announces are lost
meanwhile. A publisher that was not yet known is then never read. Needs Go and SRC. CONTROL=1: the peer is down for 1 s."""

from p2p import *


def test():
    c = Cluster().up()
    ch = seeded_chain()
    s = Bridge(c, ch)
    hs = hashes("a", 20)
    for n in c.named("ingest"):
        c[n].kill()
        c[n].start("--gossip-peer", s.listen + "/p2p/" + ch.id)
    wait("the workers in the topic", lambda: s.gossip() == 2, 30, 0.05)
    s.stop()
    time.sleep(1 if CONTROL else 100)
    s.start()
    back = time.time()
    until(lambda: s.gossip() == 2, 13)
    time.sleep(2)
    ad = ch.ad(b"a", hs)
    peers = s.gossip(ad)
    until(s.gossip, 70)
    away = time.time() - back
    until(lambda: c.state(ad) == "acknowledged", 8)
    n = c.found(hs, ch.id)
    return n < 20, "%d workers were connected at the announce, the first within %.0f s; it is %s, with %d of 20 found" % (peers, away, c.state(ad), n)


main(test)
