#!/usr/bin/env python3
"""An advertisement is rejected (its entries cannot be decoded), and its context is later removed. After `provider reset` it is superseded instead,
so the addresses that "had no effect" replace those of all the provider's content. MODE=skipped: the same for one that the operator skipped.
CONTROL=1: the later removal is of another context."""

from rig import *

MODE = os.environ.get("MODE", "rejected")


def test():
    c = Cluster().up()
    ch = Chain()
    s = c.serve(ch)
    hs = hashes("a", 20)
    ch.ad(b"a", hs, addrs=["/dns4/good.example/tcp/1"])
    c.publish(s)
    bad = ch.ad(b"x", ch.put({"nonsense": 1}), addrs=["/dns4/bad.example/tcp/1"])
    if MODE == "skipped":
        s.missing.add(str(ch.entries_of[bad]))
        c.admin("provider", "skip-missing", ch.id)
    c.announce(s)
    c.await_state(bad, MODE)
    ch.ad(b"y" if CONTROL else b"x", remove=True, addrs=[])
    c.publish(s)
    before = c.records(hs)[0][0]["addrs"]
    c.reset(ch.id)
    c.await_state(ch.head)
    after = c.records(hs)[0][0]["addrs"]
    return before != after, "before the reset %s, after it %s; the %s advertisement is now %s" % (before, after, MODE, c.state(bad))


main(test)
