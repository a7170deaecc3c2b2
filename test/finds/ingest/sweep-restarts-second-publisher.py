#!/usr/bin/env python3
"""While the catalog sweeps a provider's old rows, the provider's second publisher gets nowhere: each step of the sweep restarts its walk.

P's own chain has 40,000 advertisements, of which 30,000 rows can be dropped. When the sweep begins, a second, allowed publisher announces
a chain of 1,000, which takes 10 s to walk. No fault is injected. CONTROL=1: that publisher and its chain are another provider's."""

from rig import *


def test():
    c, p, q, lock = Cluster().up(), Chain(), Chain(), threading.Lock()
    c.admin("provider", "allow-publisher", p.id, q.id)
    ads = [p.ad(b"p", metadata=BITSWAP) for i in range(40000)]
    c.announce(c.serve(p))
    c.await_state(p.head, seconds=120)
    for i in range(1000):
        q.ad(b"q", metadata=BITSWAP, provider=q.id if CONTROL else p.id)
    if CONTROL:
        c.admin("provider", "revoke-publisher", p.id, q.id)
    s = c.serve(q)

    def slow(name, h):
        with lock:
            time.sleep(0.01)

    s.hook = slow
    wait("the sweep", lambda: any(c.state(ad) == "unknown" for ad in ads[1:3000:30]), 200, 0.05)
    began = time.time()
    c.announce(s)
    done = until(lambda: c.state(q.head) == "acknowledged", 45, 0.5)
    return not done, "after %d s the second chain's head is %s, and it has served %d requests for its 1000 advertisements" % (
        time.time() - began,
        c.state(q.head),
        s.requests,
    )


main(test)
