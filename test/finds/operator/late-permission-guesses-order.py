#!/usr/bin/env python3
"""A publisher that a restore has forgotten, and that is allowed again only after the opening, must not bring removed content back.

Trigger: after the backup a helper is allowed, and adds a context, which the provider removes. The reindex has neither the later orders nor the worker's folder.
The operator repeats `allow-publisher` after the opening. The helper's chain must wait, and the answers must be right once it is taken for older.
MODE=note: the helper removed a context, and is down. The worker's note of that must hide the provider once the helper is allowed.
CONTROL=1: the command is repeated before the opening. Promises O16, B4.
"""

from rig import *

NOTE = os.environ.get("MODE") == "note"


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"]).start().await_healthy()
    p, helper, kept, site = Publisher(c, "p"), Publisher(c, "helper"), hashes("kept", 5), hashes("site", 20)
    allow = lambda: c.admin("provider", "allow-publisher", p.id, helper.id)
    p.publish("kept", kept)
    if NOTE:
        p.publish("site", site)
    c.admin("catalog", "backup", c.path("backup"))
    allow()
    if not NOTE:
        helper.publish("site", site, provider=p.key)
    (helper if NOTE else p).publish("site", remove=True, provider=p.key)
    c.stop(c.procs)
    helper.down = True
    if not NOTE:
        c.workers[0].wipe()
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--accept-rollback")
    c.await_state(str(Cid(p.head)), seconds=60)
    if CONTROL:
        allow()
    if not c.open(8):
        c.admin("catalog", "open", "--force")
    allow()
    if NOTE and "found" in (got := c.count(site, p)):
        return True, "20 removed hashes, while the helper is down: %s" % got
    helper.down = False
    helper.announce()
    wrong, got = helper.await_unordered(p), c.count(site, p)
    if wrong or "found" in got:
        return True, "20 removed hashes: %s; %s" % (got, wrong[:200])
    c.admin("provider", "accept", helper.id) if NOTE else helper.take_for_older(p)
    until(lambda: c.count(kept, p) == {"found": 5}, 20)
    after = c.count(site, p), c.count(kept, p)
    return after != ({"absent": 20}, {"found": 5}), "the chain waited; after the operator's word, the removed hashes are %s, and the others %s" % after


main(test)
