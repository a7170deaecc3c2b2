#!/usr/bin/env python3
"""IPNI's own reader asks /metadata for each context that it has just found, so a removed context must answer for 10 s more.
One that a rebuild's swap drops must too. Otherwise a lookup that spans the swap finds nobody, though the hash was held before and after.

CONTROL=1 moves the hash by advertisements."""

from rig import *


def test():
    c, chain, content = Cluster().up("--format", "ipni"), Chain(), hashes("site", 1)
    server = c.serve(chain)
    trunk = chain.ad(b"trunk", content)
    chain.ad(b"abandoned", content)
    chain.ad(b"trunk", remove=True)
    c.publish(server)
    chain.head = trunk
    chain.ad(b"branch", hashes("branch", 1))
    c.publish(server)
    url = c.find_urls[0] + "/metadata/" + b58(hashlib.sha256(chain.key.raw_id + b"abandoned").digest())
    wait("the metadata", lambda: request(url)[0] == 200, 5, 0.05)
    if CONTROL:
        chain.ad(b"trunk", content)
        chain.ad(b"abandoned", remove=True)
        c.publish(server)
    else:
        wait("the rebuild", lambda: succeeds(c.forget(chain.id)), 0)
    code = request(url)[0]
    return code != 200, "just after the context has gone, /metadata answers %d" % code


main(test)
