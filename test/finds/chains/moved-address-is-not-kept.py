#!/usr/bin/env python3
"""A provider moves its chain to a new HTTP address, announces it, and stays up there with nothing new. A stranger announces 32 dead addresses, and the
workers are restarted. The address in use is forgotten, and --delete-after deletes the healthy provider. CONTROL=1: no stranger."""

from rig import *


def test():
    c, p, other, hs = Cluster().up(), Chain(), Chain(), hashes("a", 50)

    def restart():
        for worker in c.workers:
            worker.kill()
        for worker in c.workers:
            worker.start("--poll", "1s", "--hide-after", "8s", "--delete-after", "12s")

    restart()
    other.ad(b"o", hashes("o", 5))
    c.publish(c.serve(other))
    p.ad(b"a", hs)
    s = c.serve(p)
    c.publish(s)
    t = c.serve(p)
    s.stop()
    c.announce(t)
    time.sleep(6)
    for _ in range(0 if CONTROL else 32):
        dead = c.serve(p)
        dead.stop()
        c.announce(dead)
    time.sleep(3)
    if c.found(hs, p.id) != 50:
        raise SetupFailed("gone before the restart")
    restart()
    asked = t.requests
    until(lambda: c.found(hs, p.id) == 0, 25, 1)
    time.sleep(6)
    print(c.chain_status(p))
    got = c.found(hs, p.id)
    return got != 50, "%d of 50 acknowledged hashes are found; the provider has had %d requests since the restart" % (got, t.requests - asked)


main(test)
