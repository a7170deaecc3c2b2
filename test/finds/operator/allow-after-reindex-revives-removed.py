#!/usr/bin/env python3
"""After a reindex, `provider allow` of a denied provider on a shared publisher shows content that it had removed.

The provider's removal of context "old" was acknowledged. It is denied, the index is reindexed and opened, and two minutes
later it is allowed. Its chain is now read without the guard for a second reading, so "old" is found again for as long as
the chain waits on the way (here at a block that is missing for now). It takes about 170 s.
CONTROL=1 allows the provider before the backup, and then has the same block missing during the reindex."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    shared, provider, other = Publisher(c, "shared"), Key("provider"), Key("other")
    for key in provider, other:
        c.admin("provider", "allow-publisher", key.id, shared.id, quiet=True)
    shared.publish("x", hashes("x", 10), provider=other)
    shared.publish("old", hashes("old", 100), provider=provider)
    middle = shared.publish("kept", hashes("kept", 100), provider=provider)
    shared.publish("old", remove=True, provider=provider)
    shared.publish("y", hashes("y", 10), provider=other)
    c.admin("provider", "deny", provider.id)
    if CONTROL:
        c.admin("provider", "allow", provider.id)
        shared.missing.add(shared.entries[middle])
    c.admin("catalog", "backup", c.path("backup"))
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
    if CONTROL:
        c.await_state(middle, "waiting", seconds=60)
        c.admin("catalog", "open", "--force")
    elif not c.open():
        return False, "catalog open refuses"
    else:
        time.sleep(145)  # until the catalog has swept its old rows
        shared.missing.add(shared.entries[middle])
        c.admin("provider", "allow", provider.id, check=False)
    time.sleep(8)
    got = c.count(hashes("old", 100), provider)
    return "found" in got, "the 100 hashes whose removal was acknowledged: %s" % got


main(test)
