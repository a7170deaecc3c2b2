#!/usr/bin/env python3
"""While the server behind a cache is down, a reindex opens with a removal undone and an addition lost.

The provider makes both changes after the backup, and the cache has the backup's head. Every folder of the cluster is lost.
The front answers from its static copy, and passes requests with a query, and POSTs, to the server, which gives 502 for 40 s.
MODE=blind: the front ignores queries, and passes only POSTs on. CONTROL=1: the server stays up.
Promise (O14, O15, B4): `catalog open` refuses until chains are at their heads.
Cause: failsQueries (fetch/cache.go) takes "502 with a query, 404 without" for a refusal, and postForHead takes the POST's 502 for one.
"""

from rig import *

MODE = os.environ.get("MODE")


def test() -> tuple[bool, str]:
    c, chain, removed, added = Cluster().up(), Chain(), hashes("removed", 5), hashes("added", 5)
    server = c.serve(chain)
    handler = server.httpd.RequestHandlerClass
    handler.do_POST = handler.do_GET
    chain.ad(b"removed", removed)
    c.publish(server)
    c.back_up()
    copy, down = chain.blocks | {"head": chain.signed_head()}, not CONTROL
    chain.ad(b"removed", remove=True)
    chain.ad(b"added", added)
    c.publish(server)

    def front(name: str, h: Any) -> bool:
        if h.command == "POST" or "?" in h.path and MODE != "blind":
            return down and h.answer(502)
        return h.answer(200, copy[name]) if name in copy else down and h.answer(502 if MODE == "blind" else 404)

    server.hook = front
    c.restore_backup("--nodes-stopped")
    if not until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 40, 1):
        down = False
        c.open(100, 0.05, check=True)
    got = c.found(removed, chain.id), c.found(added, chain.id)
    return got != (0, 5), "the index is open; %d of 5 removed hashes are listed, and %d of 5 added ones" % got


main(test)
