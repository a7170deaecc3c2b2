#!/usr/bin/env python3
"""The same `provider import`, given twice with nothing changed, says "Not ready" (exit 1) and then "Ready for readers: all" (exit 0).

The other indexer answers with provider P, but blocks P's publisher Q. The first run counts P as missing, and itself denies Q. The
second takes that denial for the operator's choice, and no longer counts P, whose content is as absent as before.
CONTROL=1: the other indexer blocks nobody."""

from rig import *


def test():
    c = Cluster().plan(worker_flags=[]).start().await_healthy()
    other, q, p = Publisher(c, "other"), Publisher(c, "q"), Key("p")
    info = lambda key, by, ad: {"AddrInfo": {"ID": key.id}, "Publisher": {"ID": by.id, "Addrs": [by.multiaddr()]}, "LastAdvertisement": {"/": ad}}
    infos = [
        info(other, other, other.add("a", hashes("other", 10))),
        info(q, q, q.add("a", hashes("q", 10))),
        info(p, q, q.add("a", hashes("p", 100), provider=p, signer=p)),
    ]
    served = {"/providers/" + i["AddrInfo"]["ID"]: i for i in infos if CONTROL or i["AddrInfo"]["ID"] != q.id} | {"/providers": infos}
    indexer = Publisher(c, "the other indexer")
    indexer.answer = lambda path: (200, json.dumps(served[path]).encode()) if path in served else (404, b"")
    runs = [c.admin("provider", "import", "http://127.0.0.1:%d" % indexer.port, "--earlier", "none", "--stuck-after", "2s", check=False) for _ in range(2)]
    got = c.count(hashes("p", 100), p)
    return "Ready for readers: all" in runs[1].stdout and "absent" in got, "the runs exited with %s; P's 100 hashes: %s" % ([r.returncode for r in runs], got)


main(test)
