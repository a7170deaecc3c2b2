#!/usr/bin/env python3
"""A chain stops before a superseded advertisement's gap that is far below 2 MiB, and `skip-missing`, which its status recommends, does not free it.
The gap removes a stored context A and, N advertisements later, advertises A again with the entries that it had.
CONTROL=1: A comes back with other entries. N (default 1500) is the number of small advertisements between."""

from rig import *

N = int(os.environ.get("N", "1500"))


def test():
    c = Cluster().up()
    ch = Chain()
    s = c.serve(ch)
    hs = hashes("a", 20)
    ch.ad(b"A", hs)
    ch.ad(b"gone", hashes("gone", 5))
    c.publish(s)
    b = ch.ad(b"B", hashes("b", 5))
    ch.ad(b"A", remove=True)
    removal = ch.ad(b"gone", remove=True)
    for n in range(N):
        ch.ad(b"c%d" % n, hashes("c%d" % n, 1))
    ch.ad(b"A", hs + hashes("other", CONTROL))
    ch.ad(b"B", remove=True)
    s.missing.add(str(ch.entries_of[b]))  # as publishers do with a removed context
    c.announce(s)
    began = time.time()
    if until(lambda: c.state(ch.head) == "acknowledged", 45, 0.5):
        return False, "the head was acknowledged after %.0f s, and B is %s" % (time.time() - began, c.state(b))
    print(c.chain_status(ch))
    c.admin("provider", "skip-missing", ch.id)
    c.announce(s)
    freed = until(lambda: c.state(ch.head) == "acknowledged", 30, 0.5)
    return True, "the chain waited for 45 s; 30 s after skip-missing it is %s, the removal is %s, and the publisher has had %d requests" % (
        "freed" if freed else "still stuck",
        c.state(removal),
        s.requests,
    )


main(test)
