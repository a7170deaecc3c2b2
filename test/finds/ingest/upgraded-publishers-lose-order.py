#!/usr/bin/env python3
"""On an upgraded cluster, chains that are read anew are read in any order, and removed content comes back for good.

Under 202b94c, publisher A adds a context and its successor B removes it. After the upgrade B goes on advertising. Both answer
throughout, A within 1 s. Then `provider reset --forget`. Needs OLD_BIN_202B94C. CONTROL=1 starts with the new program."""

from rig import *


def old_cluster(folder, *flags):
    c = Cluster()
    c.program = c.reader = os.path.join(folder, "hushdex")
    c.up(*flags)

    def upgrade():
        c.reader = HUSHDEX
        c.upgrade(signal.SIGTERM)
        c.start().await_healthy(90)

    return c, upgrade


def test():
    c, upgrade = old_cluster(os.environ["BIN"] if CONTROL else os.environ["OLD_BIN_202B94C"])
    provider, a, b = Key(), Chain(), Chain()
    sa, sb, gone = c.serve(a), c.serve(b), hashes("gone", 50)
    for p in (a, b):
        c.admin("provider", "allow-publisher", provider.id, p.id)
    a.ad(b"gone", gone, provider=provider.id)
    c.publish(sa)
    b.ad(b"gone", remove=True, provider=provider.id)
    c.publish(sb)
    time.sleep(65)  # members save their tables once a minute, and the new program would apply the rest again
    upgrade()
    b.ad(b"later", hashes("later", 50), provider=provider.id)
    c.publish(sb)
    sa.hook = lambda name, handler: time.sleep(1)
    c.admin("provider", "reset", provider.id, "--forget")
    for p in (a, b):
        c.await_state(p.head, seconds=100)
    time.sleep(2)
    found = c.found(gone, provider.id)
    return found, "%d of 50 removed hashes are found, and the chain that removes them is %s" % (found, c.chain_status(b).get("State"))


main(test)
