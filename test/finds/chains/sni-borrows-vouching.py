#!/usr/bin/env python3
"""A provider lists its own HTTP address in its advertisements. A stranger announces that address with /sni/NAME put in, where NAME is not ASCII.
The worker takes it for the listed one, so for vouched, but dials NAME: the stranger's machine. While home answers without a fault,
MODE=fork (default): the stranger replays an earlier chain of the key, which wipes acknowledged content;
MODE=skip: under skip-missing, it relays a new head first and answers 404 for its entries while home is busy, and they are skipped.
CONTROL=1: the stranger announces its own address."""

from rig import *

MODE = os.environ.get("MODE", "fork")


def stranger(c, chain, home):
    """Serves at 127.0.0.2, on home's port."""
    t = c.serve(chain)
    handler = t.httpd.RequestHandlerClass
    t.stop()
    t.httpd = QuietServer(home.port, handler, "127.0.0.2")
    t.httpd.start()
    port, rest = b"\x06" + home.port.to_bytes(2, "big"), b"\xe0\x03\xa5\x03" + lp(chain.key.raw_id)
    # Full-width digits stand in for an international domain name, which would need DNS.
    sni = b"\x04\x7f\0\0\x01" + port + varint(449) + lp("\uff11\uff12\uff17.0.0.\uff12".encode())
    t.multiaddr = lambda: (b"\x04\x7f\0\0\x02" + port if CONTROL else sni) + rest
    return t


def test():
    c = Cluster().up()
    true = Chain()
    other = Chain(true.key)
    s = c.serve(true)
    at = ["/ip4/127.0.0.1/tcp/%d/http" % s.port]
    hs, stale = hashes("now", 50), hashes("then", 50)
    true.ad(b"a", hs, addrs=at)
    c.publish(s)
    t = stranger(c, other, s)
    if MODE == "skip":
        c.admin("provider", "skip-missing", true.id)
        other.blocks, other.head = dict(true.blocks), true.head
        s.frozen_head = true.signed_head()  # the stranger is quicker than the worker
        ad = true.ad(b"b", stale, addrs=at)
        entries = str(true.entries_of[ad])
        other.blocks, other.head, t.missing = dict(true.blocks), ad, {entries}
        busy = time.time() + 15
        s.hook = lambda name, h: name == entries and time.time() < busy and h.answer(503)
        c.announce(t)
        time.sleep(15)
        s.frozen_head = None
        c.announce(s)
        until(lambda: c.state(ad) == "acknowledged", 20)
        got = c.found(stale, true.id)
        print(c.chain_status(true))
        return got != 50, "the advertisement is %s, with %d of 50 found; the stranger had %d requests" % (c.state(ad), got, t.requests)
    other.ad(b"a", hashes("x", 5), addrs=at)
    other.ad(b"a", remove=True, addrs=at)
    other.ad(b"b", stale, addrs=at)
    c.announce(t)
    until(lambda: c.state(other.head) == "acknowledged", 15)
    t.stop()
    c.announce(s)
    time.sleep(5)
    got = c.found(hs, true.id), c.found(stale, true.id)
    print(c.chain_status(true))
    return got != (50, 0), "%d of 50 acknowledged hashes are found, and %d of 50 of the other chain's; the stranger had %d requests" % (*got, t.requests)


main(test)
