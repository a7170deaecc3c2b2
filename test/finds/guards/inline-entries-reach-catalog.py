#!/usr/bin/env python3
"""The content hashes of an entry chunk that is inlined in its link, which docs/providers.md allows, reach the members' disks and backups in the clear.

CONTROL=1 serves the same chunk as a block.
"""

from kit import *


def test(cluster):
    cluster.start()
    port, p, content = cluster.ports["worker-0"], Publisher(PORT + 30), multihash(os.urandom(16))
    cluster.allow(p.key)
    chunk = cbor({"Entries": [content]})
    ad = p.advertise(p.put(chunk) if CONTROL else Cid(b"\x01\x71\0" + sized(chunk)))
    p.announce(port)
    if not acknowledged(port, ad, 15) or cluster.admin("catalog", "backup", os.path.join(cluster.dir, "backup")).returncode:
        raise SetupFailed("no acknowledgement, or no backup")
    holders = []
    for folder, _, names in os.walk(cluster.dir):
        for name in names:
            with open(os.path.join(folder, name), "rb") as f:
                if content[2:] in f.read():
                    holders.append(os.path.relpath(f.name, cluster.dir))
    return bool(holders), "the content hash is in %d files %s" % (len(holders), sorted(holders))


main(test)
