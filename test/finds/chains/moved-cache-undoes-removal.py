#!/usr/bin/env python3
"""A cached head still makes a reindex undo acknowledged changes, if the publisher has moved and its old server is still up.

Trigger: before the backup, a publisher moves behind a cache, and leaves its old server running with an old head. After the backup it removes one context and
adds another. The operator restores with --reindex. The cache has the head of the backup's time, and the server behind it needs 3 s for a head.
With MODE=502 that server is down for heads.
Promise (O14, O15, B4; ingestion.md, "Caches"): "If that request fails with a time-out or a 5xx status, a restored chain has not caught up."
Cause: doubtHead (ingest/chain/head.go) asks only about round.head, which is the old server's. The head that the chain follows came from OtherHeads,
where headPastCaches returns the cached head without an error.
CONTROL=1 stops the old server.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, removed, added = Cluster().up(), Chain(), hashes("removed", 5), hashes("added", 5)
    old, new = c.serve(chain), c.serve(chain)
    chain.ad(b"kept", hashes("kept", 5))
    c.publish(old)
    old.frozen_head = chain.signed_head()
    chain.ad(b"removed", removed)
    c.publish(new)
    cached = chain.signed_head()
    c.admin("catalog", "backup", c.root + "/backup")
    new.hook = lambda name, handler: name == "head" and "?" not in handler.path and handler.answer(200, cached)
    chain.ad(b"removed", remove=True)
    chain.ad(b"added", added)
    c.publish(new)

    def shown() -> tuple[int, int]:
        return c.found(removed, chain.id), c.found(added, chain.id)

    def cache(name: str, handler: Any) -> bool | None:
        if name != "head":
            return False
        if "?" not in handler.path:
            return handler.answer(200, cached)
        return handler.answer(502) if os.environ.get("MODE") == "502" else time.sleep(3)

    wait("both changes to show", lambda: shown() == (0, 5), 0)
    for p in c.procs:
        p.kill()
        if p.role != "ingest":
            shutil.rmtree(p.dir)
    new.hook = cache
    if CONTROL:
        old.stop()
    c.run("catalog", "restore", c.root + "/backup", "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex")
    for process in c.procs:
        process.start()
    if not until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 90, 1):
        return False, "the index stays closed: %s" % c.chain_status(chain).get("Reason")
    got = shown()
    return got != (0, 5), "`catalog open` succeeded; %d of 5 removed hashes are listed, and %d of 5 added ones" % got


main(test)
