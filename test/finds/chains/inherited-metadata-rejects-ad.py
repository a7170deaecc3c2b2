#!/usr/bin/env python3
"""An advertisement with entries, no context ID and 30 extended providers, each with one address and empty metadata. 202b94c acknowledged it.
The worker now copies the advertisement's metadata (85 bytes, as Graphsync's) into each, and counts that toward the 4 KiB: it is rejected, entries and all.
CONTROL=1: the metadata is Bitswap's 2 bytes."""

from rig import *


def test():
    c, p, hs = Cluster().up(), Chain(), hashes("a", 50)
    piece = Cid(b"\x01\x81\xe2\x03\x92\x20\x20" + bytes(32))
    graphsync = b"\x90\x12" + cbor({"PieceCID": piece, "VerifiedDeal": True, "FastRetrieval": True})
    extended = [(k, ["/dns4/node-%02d.example/tcp/4001" % i], b"") for i, k in enumerate([p.key] + [Key() for _ in range(29)])]
    ad = p.ad(b"", hs, metadata=BITSWAP if CONTROL else graphsync, extended=extended)
    c.announce(c.serve(p))
    until(lambda: c.state(ad) in ("acknowledged", "rejected"), 20)
    got = c.found(hs, p.id)
    return got != 50, "%d of 50 found, with %d bytes of metadata; %s" % (got, len(graphsync), c.ad_status(ad))


main(test)
