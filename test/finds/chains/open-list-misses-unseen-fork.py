#!/usr/bin/env python3
"""A list that is already open applies a removal that an unseen fork has abandoned.

Trigger: as chains/unread-fork-keeps-abandoned-ad, but the permission comes first, and the list is held up by a passing 503.
CONTROL=1: the fork's second advertisement is missing, not its first.
Promise (I20, B2). Cause: only readList copies the chain's Blind, and giveUpAd leaves open lists alone (ledger/list.go, op.go).
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, provider = Cluster().up(), Chain(), Key()
    server, kept = c.serve(chain), hashes("kept", 5)

    def publish(state: str, *args: object, **fields: object) -> Cid:
        ad = chain.ad(*args, **fields)
        c.announce(server)
        c.await_state(ad, state, 15)
        return ad

    c.admin("provider", "allow-publisher", provider.id, chain.id)
    base = publish("acknowledged", b"kept", kept, provider=provider.id)
    c.admin("provider", "revoke-publisher", provider.id, chain.id)
    abandoned = publish("rejected", b"kept", remove=True, provider=provider.id)
    c.admin("provider", "skip-missing", chain.id)
    server.hook = lambda name, h: name == str(abandoned) and (h.answer(503) or True)
    c.admin("provider", "allow-publisher", provider.id, chain.id)
    chain.head = base
    if CONTROL:
        publish("acknowledged", b"own", hashes("own", 5))
    server.missing.add(str(chain.ad(b"lost", hashes("lost", 5))))
    chain.ad(b"new", hashes("new", 5))
    c.publish_pruned(server)
    before, server.hook = c.found(kept, provider.id), None
    c.announce(server)
    until(lambda: c.state(abandoned) == "acknowledged", 12)
    found = c.found(kept, provider.id)
    return found < 5, "the abandoned removal is %s; %d of 5 hashes were listed after the fork, and %d now" % (c.state(abandoned), before, found)


main(test)
