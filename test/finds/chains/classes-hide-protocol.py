#!/usr/bin/env python3
"""A default answer loses a protocol (MODE=protocol, the default) or an extended provider's host (MODE=host) that only an old context has.
Eight (or four) unrelated contexts take the fine classes. One hash is then in an old context with the rare offer, and in 70 newer ones without.
CONTROL=1: without the unrelated contexts."""

from rig import *

MODE = os.environ.get("MODE", "protocol")


def test():
    c = Cluster().up()
    ch = Chain()
    s = c.serve(ch)
    h = hashes("h", 1)
    e = Key()
    other = lambda code: varint(code) + b"\x00"
    at = lambda host: [(ch.key, [], b""), (e, ["/dns4/%s.example/tcp/1" % host], b"")]
    for i in range(0 if CONTROL else 8 if MODE == "protocol" else 4):
        if MODE == "protocol":
            ch.ad(b"other%d" % i, hashes("o%d" % i, 1), metadata=other(0x300000 + i))
        else:
            ch.ad(b"other%d" % i, hashes("o%d" % i, 1), extended=at("other%d" % i))
    if MODE == "protocol":
        ch.ad(b"old", h, metadata=BITSWAP + other(0x0950))
    else:
        ch.ad(b"old", h, extended=at("rare"))
    for i in range(70):
        ch.ad(b"new%d" % i, h, extended=at("usual") if MODE == "host" else None)
    c.publish(s)
    out = c.run("find", "--json", "--index", c.find_urls[0], str(Cid(b"\x01\x55" + h[0]))).stdout
    offers = lambda records: sorted({x for r in records for x in (r.get("protocols") or [r.get("metadata")] if MODE == "protocol" else r.get("addrs") or [])})
    default, whole = offers(json.loads(out)["records"]), offers(c.records(h)[0])
    return default != whole, "a default answer has %s, and --all has %s" % (default, whole)


main(test)
