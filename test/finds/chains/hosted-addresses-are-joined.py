#!/usr/bin/env python3
"""A hosted provider's good address is joined with the next one, so lookups give an address that it never advertised.

Trigger: a publisher signs for another provider, whose second address begins with /p2p, as a relay's without a host does.
With MODE=circuit the second is /p2p-circuit, which go-libp2p lists among the addresses that a host listens on.
Promise (docs/ingestion.md, docs/providers.md): an advertisement's addresses replace the provider's, and only bad ones are dropped.
Cause: fetch.recut cuts the joined addresses only before /ip4, /dns and the like, and takes the result if it parses.
RestoreBorders does so for every publisher that is not the provider, even one that has signed the advertisement.
CONTROL=1: the provider publishes the same addresses itself.
"""

from rig import *

DIRECT = "/dns4/owner.example/tcp/4001"


def test() -> tuple[bool, str]:
    c, host, content = Cluster().up(), Chain(), hashes("films", 1)
    owner = host.key if CONTROL else Key()
    second = "/p2p-circuit" if os.environ.get("MODE") == "circuit" else "/p2p/%s/p2p-circuit" % Key().id
    c.admin("provider", "allow-publisher", owner.id, host.id)
    host.ad(b"films", content, provider=owner.id, addrs=[DIRECT, second])
    c.publish(c.serve(host))
    shown = [addr for record in c.records(content)[0] for addr in record["addrs"]]
    return DIRECT not in shown, "lookups give %s" % shown


main(test)
