#!/usr/bin/env python3
"""Two publishers have advertised for one provider since the backup, `catalog open` does not refuse, and removed content is served.

After the backup the provider gets a second publisher, which adds a context. The provider's own chain removes it. After the restore, `open` refuses
until the second publisher has announced. Its addition then lands after the removal, and `open` succeeds.
CONTROL=1 gives an unrelated order before the restore, so that admin/orders knows the second chain."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    provider, second, content = Publisher(c, "provider"), Publisher(c, "second"), hashes("content", 200)
    provider.publish("site", hashes("own", 20))
    c.admin("catalog", "backup", c.path("backup"))
    c.admin("provider", "allow-publisher", provider.id, second.id)
    second.publish("deal", content, provider=provider.key)
    removal = provider.publish("deal", remove=True)
    if CONTROL:
        c.admin("content", "deny", *cids_of(hashes("unrelated", 1)))
    before = c.count(content, provider)
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
    c.await_state(removal, seconds=60)
    if c.open(3):
        raise SetupFailed("the index opened without the second publisher")
    wait("an announce to be taken", lambda: second.announce()[0] == 204)
    if not c.open(15):
        return False, "the index stays closed"
    after = c.await_healthy().count(content, provider)
    return after != before, "before the restore %s; opened without --force, Healthy, and %s; the removal is %s" % (before, after, c.state(removal))


main(test)
