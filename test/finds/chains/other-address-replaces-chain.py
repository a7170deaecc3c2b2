#!/usr/bin/env python3
"""While a publisher answers without a fault, another announced address serves a signed head that does not extend its chain: an earlier chain
of the same key, which this index never read. It is applied on top. Its removal wipes acknowledged content, and its addresses replace the true ones.
MODE=branch: it is an abandoned branch of the same chain. CONTROL=1: the true server also has the other chain's blocks (not its head)."""

from rig import *

MODE = os.environ.get("MODE", "chain")


def test():
    c = Cluster().up()
    true = Chain()
    other = Chain(true.key)
    hs, stale = hashes("now", 50), hashes("then", 50)
    if MODE == "branch":
        other.head = true.ad(b"first", hashes("first", 1))
        other.blocks = dict(true.blocks)
    at = ["/dns4/old.example/tcp/1"]
    other.ad(b"a", hashes("x", 5), addrs=at)
    other.ad(b"a", remove=True, addrs=at)
    other.ad(b"b", stale, addrs=at)
    ad = true.ad(b"a", hs, addrs=["/dns4/true.example/tcp/1"])
    s = c.serve(true)
    c.publish(s)
    time.sleep(2)
    if CONTROL:
        true.blocks.update(other.blocks)
    t = c.serve(other)
    c.announce(t)
    until(lambda: c.state(other.head) == "acknowledged", 20)
    t.stop()
    c.announce(s)
    time.sleep(8)
    got = c.found(hs, true.id), c.found(stale, true.id)
    print(c.chain_status(true))
    return got != (50, 0), "the true head is %s, with %d of 50 found; %d of 50 of the other's are found; the provider is at %s" % (
        c.state(ad),
        *got,
        c.worker_json("/providers/" + true.id)["AddrInfo"]["Addrs"],
    )


main(test)
