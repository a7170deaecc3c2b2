#!/usr/bin/env python3
"""After a reindex, `provider allow` of a denied provider succeeds at once, while lookups still lack its content.

A denial only hides, and an order that changes answers "succeeds only once lookups show it". But a reindex does not read a
denied provider's chain, and `catalog open` does not say so. The later `allow` exits with 0, and the content reads as
"nobody has it" until the whole chain is read: for good, if the publisher is away. CONTROL=1 leaves out the restore."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    p = Publisher(c, "provider")
    for i in range(20):
        p.add("c%d" % i, hashes("c%d" % i, 10))
    content = hashes("a", 100)
    p.publish("a", content)
    c.admin("provider", "deny", p.id)
    c.admin("catalog", "backup", c.path("backup"))
    if not CONTROL:
        c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
        if not c.open():
            return False, "catalog open refuses"
    c.await_healthy()
    p.delay = 0.3
    code = c.admin("provider", "allow", p.id, check=False).returncode
    got = c.count(content, p)
    return code == 0 and "absent" in got, "provider allow exited with %d; then its 100 hashes were: %s" % (code, got)


main(test)
