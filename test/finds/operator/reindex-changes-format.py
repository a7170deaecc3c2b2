#!/usr/bin/env python3
"""`catalog restore --reindex` forgets the index's format, which "cannot change later".

A cluster is made with --format ipni. The flag is only for "a new cluster", and a restart without it keeps the format.
After the restore the same command lines give a compact index, so IPNI's encrypted endpoints answer 501. Nothing warns.
CONTROL=1 leaves out the restore."""

from rig import *


def test():
    c = Cluster().plan(member_flags=["--format", "ipni"]).start().await_healthy()
    p = Publisher(c, "provider")
    p.publish("a", hashes("a", 100))
    c.admin("catalog", "backup", c.path("backup"))
    c.stop(c.procs)
    for m in c.members:
        m.flags = []
    c.start().await_healthy()
    if not CONTROL:
        c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
        if not c.open():
            return False, "catalog open refuses"
    found = c.await_healthy().status()["format"]
    status, _ = fetch(
        c.nodes[0].url + "/encrypted/multihash/" + b58(b"\x56\x20" + hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0") + hashes("a", 1)[0]).digest())
    )
    return found != "ipni", "Healthy; the format is %s, and GET /encrypted/multihash/ for an acknowledged hash answers %d" % (found, status)


main(test)
