#!/usr/bin/env python3
"""Content that was published and acknowledged can never be looked up in Go, if its hash function is unlisted and its multihash has 16, 20, 32, 48 or 64 bytes (B1, R1).

Trigger: a CID of version 1 whose hash function has a private code, 0x300001, and a digest of 27 bytes. CONTROL=1: 28 bytes.

Cause: Client.begin (client/client.go) applies CheckMultihash's guess about bare digests to a multihash that came out of a CID.
Ingestion takes it. 949f21bb holds.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, size = Cluster().up(), Chain(), 28 if CONTROL else 27
    content = varint(0x300001) + varint(size) + bytes(range(size))
    chain.ad(b"site", [content])
    c.publish(c.serve(chain))
    return not until(lambda: c.try_records([content]).get(content), 3, 1), "`hushdex find` says: " + c.last_find


main(test)
