#!/usr/bin/env python3
"""A restore undoes advertisements that were rejected before the backup and acknowledged after it, and `catalog open` says nothing.

An advertisement is rejected for lack of a right. The daily backup is taken. The operator gives the right, the advertisement is judged again and
acknowledged. After `restore --keep admin/orders --reindex` the right is kept, but nothing is judged again, also if the order is repeated.
MODE=publisher (default) uses `allow-publisher`, MODE=allow a provider that was denied on a shared chain, MODE=removal a rejected removal.
CONTROL=1 takes the backup after the order."""

from rig import *

MODE = os.environ.get("MODE", "publisher")


def test():
    c = Cluster().plan().start().await_healthy()
    publisher, provider, content = Publisher(c, "publisher"), Key("provider"), hashes("content", 200)
    order = ("provider", "allow-publisher", provider.id, publisher.id)
    publisher.publish("own", hashes("own", 20))
    if MODE == "allow":
        c.admin(*order)
        c.admin("provider", "deny", "--unseen", provider.id)
        order = ("provider", "allow", provider.id)
    if MODE == "removal":
        c.admin(*order)
        publisher.publish("site", content, provider=provider)
        c.admin("provider", "revoke-publisher", provider.id, publisher.id)
        ad = publisher.add("site", remove=True, provider=provider)
    else:
        ad = publisher.add("site", content, provider=provider)
    publisher.announce()
    c.await_state(ad, "rejected", seconds=60)
    if not CONTROL:
        c.admin("catalog", "backup", c.path("backup"))
    c.admin(*order)
    c.await_state(ad, seconds=60)
    c.admin("content", "deny", *cids_of(hashes("unrelated", 1)))  # so that admin/orders is from after the acknowledgement
    if CONTROL:
        c.admin("catalog", "backup", c.path("backup"))
    before = c.count(content, provider)
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
    if not c.open(30):
        return False, "the index stays closed"
    c.await_healthy()
    c.admin(*order)
    publisher.announce()
    time.sleep(8)
    after = c.count(content, provider)
    return after != before, "before the restore %s; opened without --force, Healthy, and %s; the advertisement is %s" % (before, after, c.state(ad))


main(test)
