#!/usr/bin/env python3
"""After `restore --reindex` (or `provider reset`), an old publisher's chain is applied on top of the new one's.

A provider was published by OLD (allow-publisher), which added and later removed context "site". The provider
then moved: its own chain adds "site" again, with a new address. Both still serve their chains, and all is acknowledged.
The chains are read again side by side, and OLD's is longer, so it ends last. Its old removal then drops the
new content, whose advertisement stays `acknowledged`, and its old address replaces the new one in every answer.
MODE=reindex (default) or MODE=reset. CONTROL=1: the same chains and the same order, but the new chain is the longer."""

from rig import *


def test():
    c, new, old = Cluster().up(), Chain(), Chain()
    OLD, NEW = ["/dns4/old.example/tcp/1"], ["/dns4/new.example/tcp/1"]
    c.admin("provider", "allow-publisher", new.id, old.id)

    def filler(chain, name, addrs):
        for i in range(1500):
            chain.ad(b"%s%d" % (name, i), hashes("%s%d" % (name, i), 2), provider=new.id, addrs=addrs)

    old.ad(b"site", hashes("first site", 50), provider=new.id, addrs=OLD)
    if not CONTROL:
        filler(old, b"old", OLD)
    old.ad(b"site", remove=True, provider=new.id, addrs=OLD)
    c.publish(c.serve(old))
    if CONTROL:
        filler(new, b"new", NEW)
    site = hashes("second site", 50)
    ad = new.ad(b"site", site, addrs=NEW)
    other = hashes("other", 1)
    new.ad(b"other", other, addrs=NEW)
    c.publish(c.serve(new))

    def look():
        return c.found(site, new.id), c.records(other)[0][0]["addrs"], c.state(ad)

    if look() != (50, NEW, "acknowledged"):
        raise SetupFailed(str(look()))

    def settle():
        c.await_state(old.head)
        c.await_state(new.head)

    if os.environ.get("MODE") == "reset":
        c.reset(new.id)
    else:
        c.restore_reindex()
        c.open(60, 0.05, check=True)
    settle()
    found, addrs, state = look()
    if found < 50:
        c.reset(new.id)
        settle()
        print("after a further `provider reset`: %d of 50 found, addresses %s, state %s" % look())
    return found < 50 or addrs != NEW, "read again: the advertisement is %s, %d of its 50 hashes are found, and the provider's addresses are %s" % (
        state,
        found,
        addrs,
    )


main(test)
