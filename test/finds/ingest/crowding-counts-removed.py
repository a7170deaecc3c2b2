#!/usr/bin/env python3
"""The default crowding quota stops an honest provider that has 100 live hashes, since removals never lower its count.

The provider withdraws and advertises the same 100 ordinary hashes over and over, as a periodic republishing does. Each time adds to
the count of the fullest 256th of the key space. After some thousands of times the addition waits for good, and the content is absent.
CONTROL=1: as many advertisements, with fresh hashes each time."""

from rig import *


def test():
    c, p = Cluster().up(), Chain()
    s, hs = c.serve(p), hashes("site", 100)
    link, times = p.chunks(hs), 0
    while times < 36000:
        for _ in range(1000):
            times += 1
            if CONTROL:
                hs = hashes("site %d" % times, 100)
                link = p.chunks(hs)
            p.ad(b"site", remove=True)
            p.ad(b"site", link)
        c.announce(s)

        def stopped():
            return c.chain_status(p).get("State") == "waiting" and "quota" in c.chain_status(p).get("Reason", "")

        wait("ingestion", lambda: c.state(p.head) == "acknowledged" or stopped(), 120, 0.05)
        if stopped():
            print(c.chain_status(p)["Reason"])
            return True, "within %d republishings of 100 hashes the chain waits at the crowding quota; the provider has %s live contexts" % (
                times,
                c.worker_json("/providers/" + p.id).get("Contexts"),
            )
    return False, "%d republishings were acknowledged" % times


main(test)
