#!/usr/bin/env python3
"""An order about one provider deletes another's acknowledged content: a shared chain that is rewound applies a forgotten removal again.

Publisher SHARED publishes for providers A and B. It adds and removes B's context "site". B then moves to its own publisher, adds
"site" again and gets a new address. SHARED goes on with 10,100 advertisements for A, so the catalog's sweep drops the row of B's removal.
The operator then runs `provider deny A` and `provider allow A`, with one advertisement of A's in between (MODE=reset: `provider reset A`).
That rewinds SHARED, whose walk takes the removal for new. No order names B.
CONTROL=1: 100 advertisements instead of 10,100, so the row is still there."""

from rig import *


def test():
    c, shared, b, a = Cluster().up(), Chain(), Chain(), Key()
    began = time.time()
    OLD, NEW = ["/dns4/old.example/tcp/1"], ["/dns4/new.example/tcp/1"]
    for provider in a.id, b.id:
        c.admin("provider", "allow-publisher", provider, shared.id)
    s = c.serve(shared)

    def for_a(name):
        return shared.ad(name.encode(), hashes(name, 1), provider=a.id)

    for_a("first")
    shared.ad(b"site", hashes("first site", 50), provider=b.id, addrs=OLD)
    removal = shared.ad(b"site", remove=True, provider=b.id, addrs=OLD)
    c.publish(s)
    site, other = hashes("second site", 50), hashes("other", 1)
    own = c.serve(b)
    ad = b.ad(b"site", site, addrs=NEW)
    c.publish(own)
    time.sleep(2)
    b.ad(b"other", other, addrs=NEW)
    c.publish(own)
    for i in range(100 if CONTROL else 10100):
        for_a("a%d" % i)
    c.announce(s)
    c.await_state(shared.head, seconds=150)
    for round in range(0 if CONTROL else 200):  # a sweep follows enough new rows, and goes faster beside them
        if c.state(removal) == "unknown" or time.time() > began + 240:
            break
        time.sleep(1)
        for i in range(100):
            for_a("more%d/%d" % (round, i))
        c.publish(s)
    print("the old removal is", c.state(removal))

    def look():
        return c.found(site, b.id), c.records(other)[0][0]["addrs"], c.state(ad)

    if look() != (50, NEW, "acknowledged"):
        raise SetupFailed(str(look()))
    if os.environ.get("MODE") == "reset":
        c.reset(a.id)
    else:
        c.admin("provider", "deny", a.id)
        for_a("while denied")
        c.announce(s)
        c.await_state(shared.head, "rejected")
        c.admin("provider", "allow", a.id)
    c.await_state(shared.head, seconds=150)
    found, addrs, state = look()
    return found < 50 or addrs != NEW, "after the orders about A, B's advertisement is %s, %d of its 50 hashes are found, and B's addresses are %s" % (
        state,
        found,
        addrs,
    )


main(test)
