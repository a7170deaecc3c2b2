#!/usr/bin/env python3
"""`catalog open --force` shows removed content if a lagging mirror stands in for a publisher that is down.

Trigger: a provider and its mirror serve the same head at the backup. The provider then removes a context, which is acknowledged, and its server
goes down before the mirror has copied that. The cluster is reindexed with --keep. `open` refuses, since the provider's chain has not been read to
its head, and the operator adds --force. CONTROL=1 has no mirror, and the provider is left out of answers.

Promise O16 (docs/catalog.md): after --force "the index still shows no content that a provider may have removed". If "one of its chains has not
caught up", the provider "stays out of answers, and the command names it".

Cause: mustCatchUp (internal/catalog/ledger/held.go) excuses a chain once a mirror at the same head has caught up. But both heads are the backup's,
so that shows only that the mirror has not moved.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"]).start().await_healthy()
    provider, mirror, removed = Publisher(c, "provider"), Publisher(c, "mirror"), hashes("removed", 100)
    provider.publish("site", hashes("site", 20))
    provider.publish("removed", removed)
    if not CONTROL:
        c.admin("provider", "allow-publisher", provider.id, mirror.id)
        mirror.blocks, mirror.head = dict(provider.blocks), provider.head
        wait("the mirror's announce", lambda: mirror.announce()[0] == 204)
        time.sleep(2)
    c.admin("catalog", "backup", c.path("backup"))
    provider.publish("removed", remove=True)
    provider.down = True

    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex", "--nodes-stopped")
    if c.open(8):
        raise SetupFailed("the index opened without --force")
    c.admin("catalog", "open", "--force")
    got = c.count(removed, provider)
    return "found" in got, "without accept-rollback, of 100 removed hashes: %s" % got


main(test)
