#!/usr/bin/env python3
"""An advertisement signed by a key without the right is rejected, and its chain goes on. A stuck mirror makes it read `waiting` for good.
CONTROL=1: the mirror is not stuck."""

from rig import *


def test():
    c = Cluster().up()
    ch = Chain()
    s = c.serve(ch)
    mirror = Chain()
    mirror.blocks = ch.blocks
    m = c.serve(mirror)
    c.admin("provider", "allow-publisher", ch.id, mirror.id)
    first = ch.ad(b"1", hashes("a", 5))
    bad = mirror.head = ch.ad(b"2", hashes("b", 5), signer=Key())
    ch.ad(b"3", hashes("c", 5))
    if not CONTROL:
        m.missing.add(str(ch.entries_of[first]))
    c.announce(m)
    c.await_state(bad, "rejected" if CONTROL else "waiting")
    m.stop()
    c.publish(s)
    until(lambda: c.state(bad) == "rejected", 20)
    status = c.ad_status(bad)
    return status["State"] != "rejected", "the chain is past it, with %d rejected, and it reads %s: %.100s" % (
        c.chain_status(ch)["Rejected"],
        status["State"],
        status.get("Reason"),
    )


main(test)
