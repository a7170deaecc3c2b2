#!/usr/bin/env python3
"""A provider's server is down for over 30 s. A stranger announces an address that serves an earlier chain of its key, which this index never read.
That is applied, as the provider's own move with a new chain would be, and its removal wipes acknowledged content.
MODE=moved: the provider is up at a new HTTP address, where it has yet to publish. CONTROL=1: the server stays up.
MODE=stepwise: the stranger first serves a head from before the removal. MODE=add: its chain only adds, and that stale content is found."""

from rig import *


def test():
    c, true, hs = Cluster().up(), Chain(), hashes("now", 50)
    other = Chain(true.key)
    mode, stale = os.environ.get("MODE"), hashes("x", 5)
    other.ad(b"a", stale)
    if mode not in ("add", "stepwise"):
        other.ad(b"a", remove=True)
    true.ad(b"a", hs)
    s, t = c.serve(true), c.serve(other)
    c.publish(s)
    if not CONTROL:
        s.stop()
    if mode == "moved":
        c.announce(c.serve(true))
        time.sleep(2)
    for _ in range(25):
        c.announce(t)
        if until(lambda: c.state(other.head) == "acknowledged", 2, 0.2):
            break
    if mode == "add":
        return c.found(stale, true.id) > 0, "%d of 5 hashes of the earlier chain are found" % c.found(stale, true.id)
    if mode == "stepwise":
        other.ad(b"a", remove=True)
        c.announce(t)
        until(lambda: c.state(other.head) == "acknowledged", 10, 0.2)
    got = c.found(hs, true.id)
    return got != 50, "%d of 50 acknowledged hashes are found; the stranger's head is %s" % (got, c.state(other.head))


main(test)
