#!/usr/bin/env python3
"""An acknowledged advertisement is lost for good after --delete-after, because a mirror had once skipped it (C1, I12).

A mirror lacks an advertisement's entries, and the operator skips it there. The provider's own publisher then serves it, and it is acknowledged.
Both are down for longer than --delete-after. The provider returns with every block, and the advertisement is rejected.
MODE=both: the mirror returns too. CONTROL=1: the mirror lacks nothing."""

from rig import *

MODE = os.environ.get("MODE", "")


def test():
    c, own, mirror, other = Cluster().up(), Chain(), Chain(), Chain()
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "1s", "--delete-after", "4s")
    so, sm, content = c.serve(own), c.serve(mirror), hashes("content", 20)
    other.ad(b"other", hashes("other", 5))
    c.publish(c.serve(other))
    c.admin("provider", "allow-publisher", own.id, mirror.id)
    own.ad(b"first", hashes("first", 5))
    own.ad(b"old", hashes("old", 5))
    own.ad(b"old", remove=True)
    c.publish(so)
    was, ad = own.head, own.ad(b"deal", content)
    so.frozen_head = own.signed_head(was)
    mirror.blocks, mirror.head = own.blocks, ad
    if not CONTROL:
        so.missing = sm.missing = {str(own.entries_of[ad])}
    c.announce(sm)
    if not CONTROL:
        wait("the mirror to wait", lambda: c.chain_status(mirror).get("State") == "waiting", 30, 0.05)
        c.admin("provider", "skip", mirror.id)
        c.await_state(ad, "skipped")
    so.frozen_head, so.missing = None, set()
    c.publish(so)
    own.ad(b"last", hashes("last", 5))
    c.publish(so)
    if c.found(content, own.id) != 20:
        raise SetupFailed("the content is not found")
    so.stop(), sm.stop()
    c.await_deletion(own.id)
    sm.missing, mirror.head = set(), own.head
    for s in [so] + [sm] * (MODE == "both"):
        s.start()
        c.publish(s)
    time.sleep(5)
    found = c.found(content, own.id)
    return found < 20, "the head is %s, %d of 20 acknowledged hashes are found, and their advertisement is %s" % (c.state(own.head), found, c.ad_status(ad))


main(test)
