#!/usr/bin/env python3
"""A shortened answer keeps a provider's older contexts in place of its newest, if those came while its entries were being fetched again.

One hash is in 70 old contexts. The provider is reset while their entries are missing, and advertises 70 new ones. Then the old entries return.
CONTROL=1 leaves the reset out."""

from rig import *


def test():
    c, ch, h = Cluster().up(), Chain(), hashes("h", 1)
    s = c.serve(ch)
    old = [ch.ad(b"old%d" % i, h) for i in range(70)]
    c.publish(s)
    s.missing.add(str(ch.entries_of[old[0]]))
    if not CONTROL:
        c.admin("provider", "reset", ch.id)
    for i in range(70):
        ch.ad(b"new%d" % i, h + hashes("other", 1))
    c.announce(s)
    wait("the new advertisements", lambda: c.chain_status(ch).get("Committed") == {"/": str(ch.head)}, 30, 0.05)
    s.missing.clear()
    c.publish(s)
    out = c.run("find", "--json", "--index", c.find_urls[0], str(Cid(b"\x01\x55" + h[0]))).stdout
    kept = [base64.b64decode(r["context_id"]) for r in json.loads(out)["records"]]
    stale = sum(name.startswith(b"old") for name in kept)
    return stale > 0, "%d of the %d contexts in a default answer are old ones" % (stale, len(kept))


main(test)
