#!/usr/bin/env python3
"""A provider stops its server, and starts a new chain of two advertisements at a new HTTP address, whose host it lists. The announce of the first arrives after that of the
second. The head adds to the one last announced, which ingestion.md says is enough after 30 s. It is never followed.
MODE=unlisted: it lists no host, so it must wait until the operator accepts it.
CONTROL=1: only the first is announced."""

from rig import *

UNLISTED = os.environ.get("MODE") == "unlisted"


def test():
    c, old, hs = Cluster().up(), Chain(), hashes("new", 50)
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "2s")
    old.ad(b"a", hashes("a", 5))
    s = c.serve(old)
    c.publish(s)
    s.stop()
    new = Chain(old.key)
    first, second, t = new.ad(b"m", hs[:25]), new.ad(b"n", hs[25:], addrs=[] if UNLISTED else ["/ip4/127.0.0.1/tcp/4001"]), c.serve(new)
    if not CONTROL:
        c.announce(t, second)
        time.sleep(4)
    c.announce(t, first)
    if UNLISTED and not c.accept_when_asked(new, lambda: c.found(hs, old.id) == 0):
        return True, "it does not wait for `provider accept`: %s" % c.chain_status(new)
    until(lambda: c.state(second) == "acknowledged", 55, 0.5)
    print(c.chain_status(new))
    got = c.found(hs, old.id)
    return got != 50, "the new head is %s, with %d of 50 found" % (c.state(second), got)


main(test)
