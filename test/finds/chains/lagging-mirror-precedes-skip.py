#!/usr/bin/env python3
"""A lagging mirror brings back content whose removal is acknowledged.

The chain adds a context, has an advertisement that its publisher has lost, and removes the context. After `skip --drop-earlier` the index never sees the
addition. A mirror then announces that as its head. CONTROL=1: the mirror has the newest head."""

from rig import *


def test():
    c, p, mirror, content = Cluster().up(), Chain(), Chain(), hashes("content", 50)
    s, mirror.blocks = c.serve(p), p.blocks
    c.admin("provider", "skip-missing", p.id)
    c.admin("provider", "allow-publisher", p.id, mirror.id)
    addition = p.ad(b"deal", content)
    s.missing.add(str(p.ad(b"lost", hashes("lost", 1))))
    removal = p.ad(b"deal", remove=True)
    c.publish_pruned(s)
    mirror.head = removal if CONTROL else addition
    c.announce(c.serve(mirror))
    found = until(lambda: c.found(content, p.id), 5, 0.5)
    return found, "the removal is %s, and %d of 50 hashes are found" % (c.state(removal), found)


main(test)
