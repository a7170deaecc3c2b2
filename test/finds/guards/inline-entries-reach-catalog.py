#!/usr/bin/env python3
"""The content hashes of an entry chunk that is inlined in its link, which docs/providers.md allows, reach the members' disks and backups in the clear.

CONTROL=1 serves the same chunk as a block.
"""

from kit import *


def test():
    cluster = Cluster()
    start_closed(cluster)
    port, p, content = cluster["worker-0"].port, RawPublisher(PORT + 30), mh(os.urandom(16))
    allow(cluster, p.key)
    chunk = cbor({"Entries": [content]})
    ad = p.advertise(p.put(chunk) if CONTROL else Cid(b"\x01\x71\0" + lp(chunk)))
    p.announce(port)
    if not acknowledged(port, ad, 15) or cluster.admin("catalog", "backup", os.path.join(cluster.root, "backup"), check=False).returncode:
        raise SetupFailed("no acknowledgement, or no backup")
    holders = []
    for folder, _, names in os.walk(cluster.root):
        for name in names:
            with open(os.path.join(folder, name), "rb") as f:
                if content[2:] in f.read():
                    holders.append(os.path.relpath(f.name, cluster.root))
    return bool(holders), "the content hash is in %d files %s" % (len(holders), sorted(holders))


main(test, join_threads=False)
