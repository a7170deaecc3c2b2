#!/usr/bin/env python3
"""A restore undoes `provider reset --forget`, and `catalog open` says nothing: a revoked publisher's content is served again.

After the backup the operator drops a publisher's content as CHANGELOG.md says: `revoke-publisher`, then `reset --forget`. The reset neither
saves admin/orders nor leaves a note, so the restore cannot see that the chain was read anew.
CONTROL=1 gives an unrelated order after the reset, which saves admin/orders."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    provider, rogue, forged = Publisher(c, "provider"), Publisher(c, "rogue"), hashes("forged", 200)
    c.admin("provider", "allow-publisher", provider.id, rogue.id)
    own = provider.publish("site", hashes("own", 20))
    rogue.publish("forged", forged, provider=provider.key)
    c.admin("catalog", "backup", c.path("backup"))
    c.admin("provider", "revoke-publisher", provider.id, rogue.id)
    c.admin("provider", "reset", "--forget", provider.id)
    c.await_state(own, seconds=60)
    time.sleep(2)
    if CONTROL:
        c.admin("content", "deny", *cids_of(hashes("unrelated", 1)))
    before = c.count(forged, provider)
    if before != {"absent": 200}:
        raise SetupFailed("the reset left %s" % before)
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
    if not c.open(15):
        return False, "the index stays closed"
    after = c.await_healthy().count(forged, provider)
    return after != before, "before the restore %s; opened without --force, Healthy, and %s" % (before, after)


main(test)
