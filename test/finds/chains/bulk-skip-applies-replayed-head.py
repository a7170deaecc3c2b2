#!/usr/bin/env python3
"""The command that frees many pruned chains brings back removed content, if one of them is served an old head at that moment.

The chain has an advertisement, an addition, another advertisement and the addition's removal. The first and third are pruned, so the index has
applied only the removal. A cache then serves the addition as the head, and the operator frees another provider's chain, naming all providers.
CONTROL=1: the cache has the newest head."""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, other, content = Cluster().up(), Chain(), Chain(), hashes("deal", 5)
    server, pruned = c.serve(chain), c.serve(other)
    server.missing.add(str(chain.ad(b"first", hashes("first", 1))))
    addition = chain.ad(b"deal", content)
    server.missing.add(str(chain.ad(b"third", hashes("third", 1))))
    chain.ad(b"deal", remove=True)
    c.publish_pruned(server)
    if not CONTROL:
        server.frozen_head = chain.signed_head(addition)
        c.announce(server, addition)
        wait("the walk from the old head", lambda: c.chain_status(chain).get("State") == "waiting", 30, 0.05)

    pruned.missing.add(str(other.ad(b"old", hashes("old", 1))))
    other.ad(b"new", hashes("new", 1))
    c.announce(pruned)
    wait("the wait of the other chain", lambda: "--drop-earlier" in c.chain_status(other).get("Reason", ""), 30, 0.05)
    print(c.admin("provider", "skip", "--drop-earlier", chain.id, other.id).stdout)
    c.await_state(other.head)
    found = until(lambda: c.found(content, chain.id), 5, 0.5)
    return found > 0, "%d of 5 removed hashes are found" % found


main(test)
