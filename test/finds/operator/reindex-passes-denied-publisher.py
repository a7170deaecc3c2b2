#!/usr/bin/env python3
"""A reindex silently undoes what a publisher had advertised for a provider since the backup, if the operator has since denied that publisher.

Trigger: a publisher speaks for a provider. After the backup it removes one context and adds another, and both are acknowledged. Its key then leaks,
and the operator runs `provider revoke-publisher` and `provider deny PUBLISHER`, which change no answer. Later the cluster is reindexed with --keep.
CONTROL=1 only revokes it, and `open` then refuses.

Promises O14 to O16 (docs/catalog.md): `open` refuses until each chain "has passed the advertisement that the --keep file records for it", or if one
was rejected under a stricter policy. Even with --force, the index "shows no content that a provider may have removed". The provider is not denied.

Cause: chainShortfall (internal/catalog/ledger/reopen.go) skips a chain unless showsAny, which goes by present rights, and so misses the providers that
a revoked publisher spoke for. providerShortfall asks shortOf, which knows better, only of a provider that is held already.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=[]).start().await_healthy()
    provider, agent = Publisher(c, "provider"), Publisher(c, "agent")
    removed, added = hashes("removed", 100), hashes("added", 100)
    c.admin("provider", "allow", provider.id)
    c.admin("provider", "allow-publisher", provider.id, agent.id)
    agent.publish("removed", removed, provider=provider.key)
    c.admin("catalog", "backup", c.path("backup"))
    agent.publish("removed", remove=True, provider=provider.key)
    agent.publish("added", added, provider=provider.key)
    c.admin("provider", "revoke-publisher", provider.id, agent.id)
    if not CONTROL:
        c.admin("provider", "deny", agent.id)

    def answers() -> tuple[dict[str, int], dict[str, int]]:
        return c.count(removed, provider), c.count(added, provider)

    right = {"absent": 100}, {"found": 100}
    if answers() != right:
        raise SetupFailed("before the restore: %s and %s" % answers())
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex", "--nodes-stopped")
    if not c.open(15):
        return False, "the index stays closed"
    until(lambda: answers() == right, 5, 1)
    return answers() != right, "opened without --force; the removed hashes: %s; the added: %s; problems: %s" % (*answers(), c.status().get("problems"))


main(test)
