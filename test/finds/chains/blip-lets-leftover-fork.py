#!/usr/bin/env python3
"""A libp2p process that a provider left behind holds another chain of its key, which the index rightly declines: it is not home, and not the last
announced. Home then restarts, and is down for 3 s. That chain is applied at once, and wipes acknowledged content for good. Needs Go and SRC.
CONTROL=1: home does not restart."""

from p2p import *


def test():
    c = Cluster().up()
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "2s")
    old = seeded_chain()
    old.ad(b"a", hashes("x", 5))
    left = Bridge(c, old)
    c.publish(left)
    new, hs, stale = Chain(old.key), hashes("now", 50), hashes("then", 50)
    new.blocks, new.head = dict(old.blocks), old.head
    ad = new.ad(b"a", hs)
    home = Bridge(c, new)
    c.publish(home)  # the move
    old.ad(b"a", remove=True)  # the old process is emptied, and announces nothing
    old.ad(b"b", stale)
    time.sleep(8)
    if (c.found(hs, old.id), c.found(stale, old.id)) != (50, 0):
        return True, "it was applied with no fault"
    if not CONTROL:
        home.stop()
        time.sleep(3)
        home.start()
    time.sleep(5)
    c.announce(home)
    time.sleep(5)
    got = c.found(hs, old.id), c.found(stale, old.id)
    print(c.chain_status(new))
    return got != (50, 0), "the announced head is %s, with %d of 50 found; %d of 50 of the unannounced branch are found" % (c.state(ad), *got)


main(test)
