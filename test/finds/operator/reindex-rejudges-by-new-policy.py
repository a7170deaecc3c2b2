#!/usr/bin/env python3
"""`catalog restore --reindex` silently loses content that `revoke-publisher`, `unlist` or a publisher's `deny` had kept.

Four providers have acknowledged content, which lookups show after the order, as documented. Their publishers
serve every block throughout. After the documented restore, `catalog open` succeeds without --force, status
says Healthy, and that content reads as "nobody has it". A fifth provider's removal, which was acknowledged
after the backup and signed by a key that was then revoked, is undone.
CONTROL=1 leaves out the orders."""

from rig import *


def test():
    c = Cluster().plan(worker_flags=[]).start().await_healthy()

    def order(*words):
        c.admin("provider", *words, quiet=True)

    def pair(name, *providers):
        publisher = Publisher(c, name)
        for provider in providers:
            order("allow", provider.id)
            order("allow-publisher", provider.id, publisher.id)
        return publisher

    old_key, cases, orders = Key("old signing key"), [], []
    rotated, remover = Publisher(c, "rotated"), Publisher(c, "remover")
    for p in rotated, remover:
        order("allow", p.id)
        order("allow-publisher", p.id, old_key.id)
    rotated.publish("a", hashes("1", 100), signer=old_key)
    rotated.publish("b", hashes("own", 100))
    cases.append(("signer revoked", hashes("1", 100), rotated))
    orders.append(("revoke-publisher", rotated.id, old_key.id))

    stays, leaves, unlisted, served = Key("stays"), Key("leaves"), Key("unlisted"), Key("served")
    shared = pair("shared", stays, leaves, unlisted)
    shared.publish("a", hashes("2", 100), provider=leaves)
    shared.publish("a", hashes("3", 100), provider=unlisted)
    shared.publish("a", hashes("stays", 100), provider=stays)
    cases += [("publisher revoked", hashes("2", 100), leaves), ("provider unlisted", hashes("3", 100), unlisted)]
    orders += [("revoke-publisher", leaves.id, shared.id), ("unlist", unlisted.id)]

    denied = pair("denied", served)
    denied.publish("a", hashes("4", 100), provider=served)
    cases.append(("publisher denied", hashes("4", 100), served))
    orders.append(("deny", denied.id))

    remover.publish("a", hashes("5", 100))
    cases.append(("removed after the backup", hashes("5", 100), remover))
    for words in [] if CONTROL else orders:
        order(*words)
    c.admin("catalog", "backup", c.path("backup"))
    remover.publish("a", remove=True, signer=old_key)
    if not CONTROL:
        order("revoke-publisher", remover.id, old_key.id)

    before = {name: c.count(content, provider) for name, content, provider in cases}
    if list(before.values()) != [{"found": 100}] * 4 + [{"absent": 100}]:
        raise SetupFailed("before the restore: %s" % before)
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
    if not c.open(20):
        return False, "catalog open refuses, so nothing is answered wrongly"
    c.await_healthy()
    time.sleep(5)
    changed = ["%s: %s" % (name, got) for name, content, provider in cases if (got := c.count(content, provider)) != before[name]]
    return changed, "open and Healthy; answers that changed: %s" % ("; ".join(changed) or "none")


main(test)
