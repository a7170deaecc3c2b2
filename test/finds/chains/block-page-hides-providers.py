#!/usr/bin/env python3
"""A firewall answers all the workers' requests with an error page. Under --hide-after, every provider is hidden, though none is at fault.
The providers' own servers play the firewall. CONTROL=1: it refuses the connections instead."""

from rig import *


def test():
    c = Cluster().up()
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "1s", "--hide-after", "4s")
    servers = [c.serve(Chain()) for _ in range(5)]
    for s in servers:
        s.chain.ad(b"a", hashes(s.chain.id, 20))
        c.publish(s)
    count = lambda: sum(c.found(hashes(s.chain.id, 20), s.chain.id) for s in servers)
    wait("all hashes", lambda: count() == 100, 10, 0.05)
    for s in servers:
        s.hook = lambda name, h: h.answer(403, b"Blocked by policy")
        if CONTROL:
            s.stop()
    until(lambda: count() == 0, 35, 1)
    got = count()
    return got != 100, "%d of 100 hashes are found behind the firewall" % got


main(test)
