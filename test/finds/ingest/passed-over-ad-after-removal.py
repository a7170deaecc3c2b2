#!/usr/bin/env python3
"""An advertisement that the chain passed over is applied later, after the removal that follows it, and removed content returns for good.

Chain: 1 adds context "c"; 2 adds the same hashes and one more; 3 is another context; 4 removes "c". `skip-missing` is in force.
MODE=replay (default): the publisher has lost 3, which the operator skips, so 2 is never seen. 4 is acknowledged. The publisher's server is then down
  for some seconds, and somebody without a key serves the old signed head 2. It is taken for a fork, and applied.
MODE=mirror: the publisher answers 404 for the entries of 2, which is skipped. 4 is acknowledged. An allowed mirror, which
  lags at 2 and has its entries, announces. No replay is needed. The mirror's catching up cures nothing.
CONTROL=1: the publisher loses nothing, and the same old head is ignored."""

from rig import *


def test():
    c, p, mirror = Cluster().up(), Chain(), os.environ.get("MODE") == "mirror"
    s, hs = c.serve(p), hashes("c", 20)
    p.ad(b"c", hs)
    c.publish(s)
    c.admin("provider", "skip-missing", p.id)
    second = p.ad(b"c", hs + hashes("one more", 1))
    old_head = p.signed_head()
    third = p.ad(b"other", hashes("other", 3))
    if not CONTROL:
        s.missing.add(str(p.entries_of[second] if mirror else third))
    if mirror:
        c.publish(s)
    removal = p.ad(b"c", remove=True)
    (c.publish if CONTROL or mirror else c.publish_pruned)(s)
    if c.found(hs, p.id):
        raise SetupFailed("the removal does not show")
    if mirror:
        m = Chain()
        m.blocks, m.head = p.blocks, second
        c.admin("provider", "allow-publisher", p.id, m.id)
        other = c.serve(m)
        c.announce(other)
        until(lambda: c.found(hs, p.id), 6)
        m.head = removal
        c.announce(other)
    else:
        other = c.serve(p)
        other.frozen_head = old_head
        s.stop()
        c.announce(other, second)
        until(lambda: c.found(hs, p.id), 8)
        other.stop()
        s.start()
    p.ad(b"later", hashes("later", 3))
    c.publish(s)
    back = c.found(hs, p.id)
    return back, "the removal is %s, and so is the newest advertisement; %d of the 20 removed hashes are found" % (c.state(removal), back)


main(test)
