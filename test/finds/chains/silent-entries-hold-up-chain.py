#!/usr/bin/env python3
"""A server never answers for entries that were postponed. While the worker waits for those, it does not look at the chain, so a new advertisement
waits for two time-outs of 10 s. CONTROL=1: the server answers 404."""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, asked = Cluster().up(), Chain(), threading.Event()
    server = c.serve(chain)
    c.admin("provider", "skip-missing", chain.id)
    server.missing.add(str(chain.entries_of[chain.ad(b"gone", hashes("gone", 1))]))
    chain.ad(b"next", hashes("next", 1))
    c.publish(server)
    server.hook = lambda name, _: name in server.missing and (asked.set() or time.sleep(0 if CONTROL else 600))
    wait("a request for the entries", asked.is_set, 30, 0.05)
    ad = chain.ad(b"new", hashes("new", 1))
    c.announce(server)
    until(lambda: c.state(ad) == "acknowledged", 9)
    return c.state(ad) != "acknowledged", "within one time-out, the new advertisement is %s" % c.state(ad)


main(test)
