#!/usr/bin/env python3
"""A host that may only serve waits for the operator at each new context with the same extended provider, and all its providers wait too.

Trigger: a provider names one helper on each of its contexts, with the helper's own signature. The operator accepts the first.
Another provider of that host then removes a context.
Promise (docs/ingestion.md): such a chain waits "at a fork or a new extended provider". No provider holds up another's removal.
Cause: reading.doubtHosted knows only the provider's own list and that of the advertisement's context, and `provider accept` covers one advertisement.
CONTROL=1: the second advertisement is for the first context.
"""

from rig import *

ADDR = "/dns4/owner.example/tcp/4001"


def test() -> tuple[bool, str]:
    c, host, owner, helper, neighbour, gone = Cluster().up(), Chain(), Key(), Key(), Key(), hashes("gone", 10)
    for provider in (owner, neighbour):
        c.admin("provider", "allow-publisher", provider.id, host.id, "--serve-only")
    server, extended = c.serve(host), [(owner, [ADDR], BITSWAP), (helper, ["/dns4/helper.example/tcp/443/https"], HTTP)]
    host.ad(b"gone", gone, provider=neighbour.id, signer=neighbour)
    first = host.ad(b"films", hashes("films", 5), provider=owner.id, signer=owner, addrs=[ADDR], extended=extended)
    c.announce(server)
    wait("a verdict", lambda: c.state(first) == "acknowledged" or "provider accept" in c.chain_status(host).get("Reason", ""))
    if c.state(first) != "acknowledged":
        c.admin("provider", "accept", host.id)
    c.await_state(first)
    host.ad(b"films" if CONTROL else b"books", hashes("books", 5), provider=owner.id, signer=owner, addrs=[ADDR], extended=extended)
    host.ad(b"gone", remove=True, provider=neighbour.id, signer=neighbour)
    c.announce(server)
    until(lambda: c.state(host.head) == "acknowledged", 15)
    found = c.found(gone, neighbour.id)
    return found > 0, "%d of the other provider's 10 removed hashes are found, and the chain says: %s" % (found, c.chain_status(host).get("Reason"))


main(test)
