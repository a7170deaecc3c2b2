#!/usr/bin/env python3
"""Restoring a backup a second time loses the doubts that kept the first restore closed. A plain `open` then serves what `reset --forget` had dropped.

Trigger: after the backup, the operator drops a rogue publisher's content with `revoke-publisher` and `reset --forget`. The cluster is lost and
reindexed with --keep, and `open` rightly refuses. Any command, here a takedown, now replaces admin/orders. The reindex is then begun again from the
same backup and --keep, as when a group's disks fail during it. MODE=fork: the provider had removed the content, and its chain had then forked.
CONTROL=1 gives no command between the restores, and `open` refuses again.

Promises O15, O16 (docs/catalog.md): `open` refuses if a chain has forked or been rebuilt since the backup, and no removed content is shown.

Cause: keepChains (internal/catalog/ledger/restore.go) makes its doubts by comparing Forked, Epoch and Forgets, and copies neither those nor the
file's own CatchUp.Doubt. So the first restore's admin/orders looks like the backup, and checkReplaceable lets it replace the file that knew better.
"""

from rig import *

FORK = os.environ.get("MODE") == "fork"


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    provider, rogue, content = Publisher(c, "provider"), Publisher(c, "rogue"), hashes("dropped", 200)
    provider.publish("site", hashes("own", 20))
    if FORK:
        provider.publish("dropped", content)
        c.admin("catalog", "backup", c.path("backup"))
        shared = provider.head
        provider.publish("dropped", remove=True)
        provider.head = shared
        provider.publish("branch", hashes("branch", 20))
        c.admin("content", "deny", *cids_of(hashes("saves the orders", 1)))
    else:
        c.admin("provider", "allow-publisher", provider.id, rogue.id)
        rogue.publish("dropped", content, provider=provider.key)
        c.admin("catalog", "backup", c.path("backup"))
        c.admin("provider", "revoke-publisher", provider.id, rogue.id)
        c.admin("provider", "reset", "--forget", provider.id)
    wait("the content to be gone", lambda: c.count(content, provider) == {"absent": 200})

    def reindex() -> bool:
        c.restore(c.path("backup"), "--keep", c.orders(), "--reindex", "--nodes-stopped")
        return c.open(10)

    if reindex():
        raise SetupFailed("the first restore opened")
    if not CONTROL:
        c.admin("content", "deny", *cids_of(hashes("unrelated", 1)))
    if not reindex():
        return False, "the index stays closed"
    got = c.await_healthy().count(content, provider)
    return "found" in got, "the first restore stayed closed; the second opened without --force, is Healthy, and of 200 dropped hashes: %s" % got


main(test)
