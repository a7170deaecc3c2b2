#!/usr/bin/env python3
"""After `open --force` has rightly left a provider out, a second reindex from the same backup brings its removed content back with a plain `open`.

Trigger: after the backup a provider adds one context and removes another. In the reindex its server gives the head from before the removal, so
`open` refuses, and `--force` leaves it out. The catalog is lost again before the next backup. The worker keeps its folder throughout.
CONTROL=1: the first reindex is not opened.
Promises B4, O15, O16: no content that a provider may have removed is shown, unless `provider accept-rollback`.
Cause: chainNote.opened replaces the noted head by the one that the chain has reached, even if the provider is still held for it.
Only a later backup knows the head then: `catalog open` does not save admin/orders.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"]).start().await_healthy()
    p, removed = Publisher(c, "p"), hashes("removed", 20)
    p.publish("removed", removed)
    c.admin("catalog", "backup", c.path("backup"))
    p.publish("added", hashes("added", 5))
    before = p.head
    p.publish("removed", remove=True)
    wait("the removal", lambda: c.count(removed, p) == {"absent": 20})
    time.sleep(3)
    c.stop(c.procs)
    p.served_head = before
    restore = [c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders()]
    c.restore(*restore)
    wait("a refusal", lambda: not c.open(10), 0)
    if not CONTROL:
        c.admin("catalog", "open", "--force")
        wait("the provider to be left out", lambda: c.count(removed, p) == {"absent": 20})
    time.sleep(3)
    c.restore(*restore)
    if not c.open(20):
        return False, "catalog open refuses"
    got = c.count(removed, p)
    return "found" in got, "20 removed hashes, after a plain `catalog open`: %s; problems: %s" % (got, c.status().get("problems"))


main(test)
