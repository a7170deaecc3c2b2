#!/usr/bin/env python3
"""A provider has handed over to a new publisher, and its own old server is off. A stranger replays there an earlier chain of its key
up to a head that only adds, which becomes a provisional branch. The new publisher then adds a context, which is acknowledged.
The stranger serves the next head, which removes a context of that name. It counts as the branch's own, since it is newer, and is wiped.
CONTROL=1: the new publisher adds the context before the stranger's fork."""

from rig import *


def test():
    c, own, hs = Cluster().up(), Chain(), hashes("now", 50)
    earlier, successor = Chain(own.key), Chain()
    own.ad(b"a", hashes("a", 5))
    earlier.ad(b"x", hashes("x", 5))
    home, stranger, new = c.serve(own), c.serve(earlier), c.serve(successor)
    c.publish(home)
    c.admin("provider", "allow-publisher", own.id, successor.id)
    home.stop()

    def add():
        successor.ad(b"site", hs, provider=own.id, signer=successor.key)
        c.publish(new)

    if CONTROL:
        add()
    until(lambda: c.announce(stranger) or until(lambda: c.state(earlier.head) == "acknowledged", 2, 0.2), 60)
    wait("the fork to be judged", lambda: "provider accept" in c.chain_status(own).get("Reason", ""), 20, 0.05)
    if not CONTROL:
        add()
    wait("the new publisher's content", lambda: c.found(hs, own.id) == 50, 5, 0.05)
    earlier.ad(b"site", remove=True)
    c.announce(stranger)
    until(lambda: c.state(earlier.head) == "acknowledged", 10, 0.2)
    got = c.found(hs, own.id)
    return got != 50 or c.found(hashes("x", 5), own.id) > 0, "%d of 50 acknowledged hashes are found; the stranger's removal is %s" % (
        got,
        c.state(earlier.head),
    )


main(test)
