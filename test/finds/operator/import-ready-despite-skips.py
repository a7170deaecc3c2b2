#!/usr/bin/env python3
"""`provider import` says "Ready for readers: all providers have caught up" and names nothing, though a skip lost most content.

The index has `provider skip-missing --all`, as advised for Boost and Curio. A publisher answers 404 for one advertisement in the
middle of its chain, so all earlier ones are lost. The import "names any content that stays missing", but not this.
CONTROL=1 leaves out the 404."""

from rig import *


def test():
    c = Cluster().plan(worker_flags=[]).start().await_healthy()
    c.admin("provider", "skip-missing", "--all")
    p = Publisher(c, "provider")
    p.add("a", hashes("a", 1000))
    middle = p.add("b", hashes("b", 10))
    last = p.add("c", hashes("c", 10))
    if not CONTROL:
        p.missing.add(middle)
    indexer = Publisher(c, "the other indexer")
    info = {"AddrInfo": {"ID": p.id}, "Publisher": {"ID": p.id, "Addrs": [p.multiaddr()]}, "LastAdvertisement": {"/": last}}
    indexer.answer = lambda path: (200, json.dumps([info] if path == "/providers" else info).encode())
    r = c.admin("provider", "import", "http://127.0.0.1:%d" % indexer.port, "--earlier", "none", "--stuck-after", "20s", check=False, quiet=True)
    print(r.stdout)
    claims, got = "Ready for readers: all" in r.stdout, c.count(hashes("a", 1000), p)
    return claims and "absent" in got, "the import %s that all have caught up; the first advertisement's hashes: %s" % (
        "says" if claims else "does not say",
        got,
    )


main(test)
