#!/usr/bin/env python3
"""A late permission applies a removal that a fork had abandoned, and so wipes acknowledged content.

Trigger: a removal is rejected for want of a right. The chain forks from before it, and the operator skips the fork's first advertisement, whose entries are gone.
The right is then given. CONTROL=1 skips the fork's second advertisement instead.
Promise (I20, B2; ingestion.md): an advertisement "leaves its list, and stays rejected, if the chain forks from before it".
Cause: only an op whose Previous is not the cursor calls abandonAfter (ledger/op.go). `provider skip` moves the cursor onto the new branch without an op.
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
    server.missing.add(str(entries := chain.chunks(hashes("lost", 5))))
    lost = publish("waiting", b"lost", entries)
    c.admin("provider", "skip", chain.id)
    c.await_state(lost, "skipped")
    head = publish("rejected", b"new", hashes("new", 5), provider=provider.id)
    c.admin("provider", "allow-publisher", provider.id, chain.id)
    c.await_state(head)
    found = c.found(kept, provider.id)
    return found < 5, "the abandoned removal is %s, and %d of 5 acknowledged hashes are listed" % (c.state(abandoned), found)


main(test)
