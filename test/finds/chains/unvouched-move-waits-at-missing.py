#!/usr/bin/env python3
"""Under `skip-missing`, a provider moves to an HTTP address that its key does not vouch for, and lacks an advertisement there. The chain waits, as it must
for the stranger of ingest/stranger-404-skips-removal. MODE=listed: its advertisements list the address, and that holds. CONTROL=1: it does not move."""

from ipni import *


def test():
    c, p = Cluster(), Chain()
    c.admin("provider", "skip-missing", "--all")
    p.ad(b"a", hashes("a", 5))
    s = c.serve(p)
    c.publish(s)
    if not CONTROL:
        s.stop()
        s = c.serve(p)
    s.missing.add(str(p.ad(b"b", hashes("b", 5))))
    ad = p.ad(b"c", hashes("c", 5), addrs=["/ip4/127.0.0.1/tcp/%d/http" % s.port if os.environ.get("MODE") == "listed" else "/dns4/a.example/tcp/1"])
    c.announce(s)
    until(lambda: c.state(ad) == "acknowledged", 12, 0.2)
    print(c.chain_status(p))
    return c.state(ad) != "acknowledged", "the head is %s" % c.state(ad)


main(test)
