#!/usr/bin/env python3
"""A new client that is given the name, a front's URL and a dead node's gets an error in place of "nobody has it" (R5, C9).

A front's layout vouches for no node's URL, so the client cannot tell the dead one from another index's.
CONTROL=1 gives it two nodes' URLs."""

from rig import *


def test():
    c = Cluster().plan(fronts=1).start().await_healthy()
    alice, there = Publisher(c, "alice"), hashes("a", 10)
    alice.publish("site", there)
    c.stop([c.nodes[0]], signal.SIGKILL)
    time.sleep(3)
    urls = [c.nodes[1] if CONTROL else c.fronts[0], c.nodes[0]]
    named = ["--expect", c.status()["name"]]
    if c.count(there, alice, via=urls, flags=named) != {"found": 10}:
        raise SetupFailed("the index does not serve")
    got = c.count(hashes("absent", 10), alice, via=urls, flags=named)
    return got != {"absent": 10}, "10 CIDs of nobody's, at a live URL and a dead node: %s" % got


main(test)
