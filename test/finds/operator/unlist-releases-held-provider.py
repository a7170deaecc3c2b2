#!/usr/bin/env python3
"""After `catalog open --force`, an order that only takes rights away puts a held provider's removed content back into answers.

Trigger: after the backup a provider removes a context, which is acknowledged. At the reindex its server no longer has that advertisement, so
`open --force` rightly leaves the provider out. The operator then gives up on it with `provider unlist`. MODE=revoke and MODE=deny: it has another
publisher, which gets `revoke-publisher` or `provider deny`. CONTROL=1 gives no order.

Promise O16 (docs/catalog.md): such a provider stays out until its chain has caught up, or until `provider accept-rollback`.

Cause: state.behind (internal/catalog/ledger/reopen.go) is false for a chain that is barred, even one that CatchUp.Awaited marks. So shortOf (held.go)
finds nothing short, and the worker's report that the chain is barred runs noteCaughtUp.
"""

from rig import *

MODE = os.environ.get("MODE", "unlist")


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=[]).start().await_healthy()
    provider, removed = Publisher(c, "provider"), hashes("removed", 100)
    publisher = provider if MODE == "unlist" else Publisher(c, "publisher")
    c.admin("provider", "allow", provider.id)
    if publisher is not provider:
        c.admin("provider", "allow-publisher", provider.id, publisher.id)
    publisher.publish("removed", removed, provider=provider.key)
    c.admin("catalog", "backup", c.path("backup"))
    publisher.missing.add(publisher.publish("removed", remove=True, provider=provider.key))

    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex", "--nodes-stopped")
    if c.open(8):
        raise SetupFailed("the index opened without --force")
    c.admin("catalog", "open", "--force")
    if c.count(removed, provider) != {"absent": 100}:
        raise SetupFailed("the provider was not held")
    if not CONTROL:
        orders = {"unlist": ["unlist", provider.id], "revoke": ["revoke-publisher", provider.id, publisher.id], "deny": ["deny", publisher.id]}
        c.admin("provider", *orders[MODE])
    until(lambda: "found" in c.count(removed, provider), 8, 0.5)
    got = c.count(removed, provider)
    return "found" in got, "the provider was held; without accept-rollback, of 100 removed hashes: %s" % got


main(test)
