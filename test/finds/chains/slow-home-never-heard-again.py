#!/usr/bin/env python3
"""A provider's server takes 2.5 s for a head (10 s are allowed). Another announced address, a stale copy or a stranger's, serves the present head.
Home is down for 6 s, once. From then on it gets 1 s and 2 s for a head, so it is never heard again, and its removal is never applied.
MODE=polled (default): two workers, and the removal is left to polling. MODE=one: one worker, and it is announced.
CONTROL=1: home is never down."""

from rig import *

MODE = os.environ.get("MODE", "polled")


def test():
    c = Cluster().up()
    for i, n in enumerate(c.named("ingest")):
        c[n].kill()
        if i == 0 or MODE != "one":
            c[n].start("--poll", "2s")
    true, hs = Chain(), hashes("a", 50)
    true.ad(b"a", hs)
    s = c.serve(true)
    s.hook = lambda name, h: name == "head" and time.sleep(2.5)
    c.publish(s)
    t = c.serve(true)
    t.frozen_head = true.signed_head()
    c.announce(t)
    time.sleep(4)
    if not CONTROL:
        s.stop()
        time.sleep(6)
        s.start()
    ad, began = true.ad(b"a", remove=True), time.time()
    for _ in range(7):
        if MODE == "one":
            c.announce(s)
        if until(lambda: c.state(ad) == "acknowledged", 10, 0.2):
            break
    took, left = time.time() - began, c.found(hs, true.id)
    print(c.chain_status(true))
    return left > 0, "after %.0f s the removal is %s, and %d of 50 removed hashes are found" % (took, c.state(ad), left)


main(test)
