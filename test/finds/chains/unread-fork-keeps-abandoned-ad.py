#!/usr/bin/env python3
"""A late permission applies a removal that a fork had abandoned, if the fork's first advertisement is itself missing and skipped.

Trigger: as chains/late-permission-applies-abandoned-ad, but the advertisement gets 404, not its entries. CONTROL=1: the fork's second one is missing instead.
Promise (I20, B2; ingestion.md): an advertisement "leaves its list, and stays rejected, if the chain forks from before it".
Cause: a missing advertisement has no link, so the list is kept as if it led to the cursor (ledger/op.go, policy.go).
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, provider = Cluster().up(), Chain(), Key()
    server, kept = c.serve(chain), hashes("kept", 5)

    def publish(state: str, *args: object, **fields: object) -> Cid:
        ad = chain.ad(*args, **fields)
        c.announce(server)
        c.await_state(ad, state)
        return ad

    c.admin("provider", "allow-publisher", provider.id, chain.id)
    base = publish("acknowledged", b"kept", kept, provider=provider.id)
    c.admin("provider", "revoke-publisher", provider.id, chain.id)
    abandoned = publish("rejected", b"kept", remove=True, provider=provider.id)
    chain.head = base
    if CONTROL:
        publish("acknowledged", b"own", hashes("own", 5))
    c.admin("provider", "skip-missing", chain.id)
    server.missing.add(str(chain.ad(b"lost", hashes("lost", 5))))
    head = chain.ad(b"new", hashes("new", 5), provider=provider.id)
    c.publish_pruned(server, "rejected")
    c.admin("provider", "allow-publisher", provider.id, chain.id)
    wait("the list to be read", lambda: c.state(head) == "acknowledged" or c.state(abandoned) == "waiting", 30, 0.05)
    if not CONTROL and c.state(abandoned) == "waiting":  # Only the operator can know of the fork.
        time.sleep(5)
        c.admin("provider", "skip", chain.id, "--ad", str(abandoned), check=False)
    c.await_state(head)
    found = c.found(kept, provider.id)
    return found < 5, "the abandoned removal is %s, and %d of 5 acknowledged hashes are listed" % (c.state(abandoned), found)


main(test)
