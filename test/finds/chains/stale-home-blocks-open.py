#!/usr/bin/env python3
"""A provider has moved its chain to a new HTTP address, published there, and left the old server running. No fault. Its status is `unfollowed`
from then on. After a restore with --reindex all its content is back, but `catalog open` refuses, so the whole index stays closed.
CONTROL=1: the old server is stopped."""

from rig import *


def test():
    c, old = Cluster().up(), Chain()
    old.ad(b"a", hashes("a", 50))
    home = c.serve(old)
    c.publish(home)
    new = Chain(old.key)
    new.blocks, new.head = dict(old.blocks), old.head
    s = c.serve(new)
    new.ad(b"b", hashes("b", 50))
    if CONTROL:
        home.stop()
    c.publish(s)
    c.restore_reindex()
    wait("the cluster", lambda: c.chain_status(new), 30, 0.05)
    c.announce(s)
    opened = until(lambda: c.admin("catalog", "open", check=False).returncode == 0, int(os.environ.get("WAIT", 35)), 1)
    print(c.chain_status(new))
    return not opened, "the index is open" if opened else "`catalog open` refuses: " + " ".join(c.admin("catalog", "open", check=False).stderr.split())


main(test)
