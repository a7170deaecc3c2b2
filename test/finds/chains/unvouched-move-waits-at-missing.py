#!/usr/bin/env python3
"""Under `skip-missing`, a provider moves to an HTTP address that its key does not vouch for, and lacks an advertisement there. The chain waits, as it must
for the stranger of ingest/stranger-404-skips-removal. Its status must name both cures, and they must work: the operator's skip or, with MODE=later,
an advertisement that lists the address, after which the status names only the skip. MODE=listed: it lists the address at once. CONTROL=1: it does not move."""

from rig import *

MODE = os.environ.get("MODE")


def test():
    c, p = Cluster().up(), Chain()
    c.admin("provider", "skip-missing", "--all")
    p.ad(b"a", hashes("a", 5))
    s = c.serve(p)
    c.publish(s)
    if not CONTROL:
        s.stop()
        s = c.serve(p)
    s.missing.add(str(p.ad(b"b", hashes("b", 5))))
    own = ["/ip4/127.0.0.1/tcp/%d/http" % s.port]
    ad = p.ad(b"c", hashes("c", 5), addrs=own if MODE == "listed" else ["/dns4/a.example/tcp/1"])
    c.announce(s)
    if not CONTROL and MODE != "listed":
        if until(lambda: c.state(ad) == "acknowledged", 12, 0.2):
            return True, "an address that nothing confirms has had an advertisement skipped"
        reason = c.chain_status(p).get("Reason", "")
        if "provider skip " + p.id not in reason or "list it in its advertisements" not in reason:
            return True, "the status does not name both cures: %s" % c.chain_status(p)
        if MODE == "later":
            p.ad(b"d", hashes("d", 5), addrs=own)
            c.publish_pruned(s)
        else:
            c.admin("provider", "skip", p.id, "--drop-earlier")
    else:
        c.publish_pruned(s)
    until(lambda: c.state(ad) == "acknowledged", 12, 0.2)
    print(c.chain_status(p))
    return c.state(ad) != "acknowledged", "the head is %s" % c.state(ad)


main(test)
