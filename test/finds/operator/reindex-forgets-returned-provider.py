#!/usr/bin/env python3
"""After a reindex, a provider that was deleted for silence at the backup, and had come back since, reads as "nobody". Nothing polls it again.

Trigger: workers run with --delete-after. A provider is silent for that long, and the backup is taken. The provider returns and announces. Its old
content is listed again, and a new advertisement is acknowledged. Then the manual's reindex: the worker runs on with its folder, and the
provider's server answers throughout. CONTROL=1 has the provider return before the backup.

Promises O14, O15 (docs/catalog.md): answers are as before, and `catalog open` refuses while the restored catalog lacks a publisher that a worker
has read. It ignores only publishers "that have been silent for longer than" --delete-after, and this one has not.

Cause: unknownPublishers (internal/tools/admin/reopen.go) is content with a chain's old head or cursor, although the backup has no contact for it,
so no worker follows it. providerShortfall and chainShortfall (internal/catalog/ledger/reopen.go) go by the backup's silence.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "1s", "--delete-after", "4s"]).start().await_healthy()
    p, old, new = Publisher(c, "returns"), hashes("old", 100), hashes("new", 100)
    Publisher(c, "other").publish("a", hashes("other", 5))
    p.publish("old", old)
    p.down = True
    wait("the deletion", lambda: c.count(old, p) == {"absent": 100}, 60, 1)
    time.sleep(2)
    if not CONTROL:
        c.admin("catalog", "backup", c.path("backup"))
    p.down = False
    p.publish("new", new)
    wait("the return", lambda: c.count(old + new, p) == {"found": 200}, 30, 1)
    time.sleep(2)
    if CONTROL:
        c.admin("catalog", "backup", c.path("backup"))

    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex", "--nodes-stopped")
    if not c.open(15):
        return False, "the index stays closed"
    until(lambda: c.count(old + new, p) == {"found": 200}, 15, 1)
    got = c.await_healthy().count(old + new, p)
    return "absent" in got, "opened without --force, and Healthy; of 200 acknowledged hashes, 15 polls later: %s" % got


main(test)
