#!/usr/bin/env python3
"""After --delete-after, a removal that was once skipped as missing is rejected, and the addition before it is applied: removed content appears (I13, C5).

The provider adds a context and removes it. The removal's block is missing for a while, and the operator skips it, so neither is applied.
The provider is down for longer than --delete-after, and returns with every block. CONTROL=1: it has never removed another, unrelated context.
MODE=mirror: a second publisher is allowed, and never speaks. MODE=fork: the chain has forked once before."""

from rig import *

MODE = os.environ.get("MODE", "")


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
    if MODE == "mirror":
        c.admin("provider", "allow-publisher", ch.id, Key().id)
    if MODE == "fork":
        branch = ch.head
        for name in "abandoned", "present":
            ch.head = branch
            ch.ad(name.encode(), hashes(name, 5))
            c.publish(s)
    s.frozen_head = ch.signed_head()
    ch.ad(b"deal", content)
    removal = ch.ad(b"deal", remove=True)
    ch.ad(b"last", hashes("last", 5))
    s.missing, s.frozen_head = {str(removal)}, None
    c.announce(s)
    wait("the chain to wait", lambda: c.chain_status(ch).get("State") == "waiting", 30, 0.05)
    c.admin("provider", "skip", ch.id, "--drop-earlier")
    c.await_state(ch.head)
    before, s.missing = c.found(content, ch.id), set()
    s.stop()
    c.await_deletion(ch.id)
    s.start()
    c.publish(s)
    time.sleep(3)
    after, status = c.found(content, ch.id), c.ad_status(removal)
    return after, "%d removed hashes are found before the deletion and %d after; the removal is %s: %s" % (
        before,
        after,
        status.get("State"),
        status.get("Reason"),
    )


main(test)
