#!/usr/bin/env python3
"""The committed pieces of a skipped advertisement are lost after --delete-after, although nothing removed their context (I12, I17).

The second chunk is gone for a while, and the operator skips it. The first stays. A later advertisement updates the context, and is acknowledged.
The provider is down for longer than --delete-after, and returns with every block. CONTROL=1: it has never removed another, unrelated context."""

from rig import *


def test():
    c, ch, other, content = Cluster().up(), Chain(), Chain(), hashes("content", 20)
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "1s", "--delete-after", "4s")
    s = c.serve(ch)
    other.ad(b"other", hashes("other", 5))
    c.publish(c.serve(other))
    ch.ad(b"first", hashes("first", 5))
    ch.ad(b"old", hashes("old", 5))
    if not CONTROL:
        ch.ad(b"old", remove=True)
    c.publish(s)
    lost = ch.put({"Entries": hashes("lost", 3)})
    s.missing, ad = {str(lost)}, ch.ad(b"deal", ch.put({"Entries": content, "Next": lost}))
    c.announce(s)
    wait("the chain to wait", lambda: c.chain_status(ch).get("State") == "waiting", 30, 0.05)
    c.admin("provider", "skip", ch.id)
    c.await_state(ad, "skipped")
    s.missing = set()
    ch.ad(b"deal", metadata=HTTP)
    c.publish(s)
    before = c.found(content, ch.id)
    s.stop()
    c.await_deletion(ch.id)
    s.start()
    c.publish(s)
    time.sleep(3)
    after = c.found(content, ch.id)
    return after < before, "%d hashes are found before the deletion and %d after; the advertisement is %s" % (before, after, c.state(ad))


main(test)
