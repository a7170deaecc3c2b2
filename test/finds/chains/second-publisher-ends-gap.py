#!/usr/bin/env python3
"""Acknowledged content that every state of its chain advertises reads as "nobody has it", if another publisher advertises for its provider during a gap.

The chain is: add B, add X, add D, remove D, add C, remove B, and the content is in B, D and C. The publisher has dropped
the removed B's entries, so B is superseded, and it then has an outage at X. A second publisher of the provider, with a chain of its own, adds an unrelated context.
A mirror that has come as far as the removal of D then applies that, where it should wait. CONTROL=1: the second publisher advertises before the gap.
Promise (I11, C7; ingestion.md): content that is moving does not disappear. The chain waits until "every superseded context has been removed".
Cause: lackingContexts.note (ledger/gap.go) empties the provider's list at any op of a chain that is in no gap, whichever chain listed the contexts.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, mirror, second, content = Cluster().up(), Chain(), Chain(), Chain(), hashes("content", 50)
    mirror.blocks = chain.blocks
    server, mirror_server, second_server = c.serve(chain), c.serve(mirror), c.serve(second)
    for publisher in mirror, second:
        c.admin("provider", "allow-publisher", chain.id, publisher.id)
    mirror.head = chain.ad(b"first", hashes("first", 1))
    c.publish(server)
    c.publish(mirror_server)
    second.ad(b"unrelated", hashes("unrelated", 1), provider=chain.id)
    if CONTROL:
        c.publish(second_server)
    b = chain.ad(b"B", content + hashes("b", 1))
    x = chain.ad(b"X", hashes("x", 1))
    d = chain.ad(b"D", content + hashes("d", 1))
    removal = chain.ad(b"D", remove=True)
    chain.ad(b"C", content + hashes("c", 1))
    chain.ad(b"B", remove=True)
    server.hook, server.missing = lambda name, h: name == str(chain.entries_of[x]) and h.answer(503), {str(chain.entries_of[b])}
    c.announce(server)
    c.await_state(b, "superseded")
    c.await_state(x, "waiting")
    server.stop()
    mirror.head = d
    c.publish(mirror_server)
    wait("the content", lambda: c.found(content, chain.id) == 50, 0)
    c.publish(second_server)
    mirror.head = removal
    c.announce(mirror_server)
    until(lambda: c.state(removal) == "acknowledged", 8)
    found = c.found(content, chain.id)
    return found < 50, "the removal of D is %s, B is not removed, and %d of 50 hashes are found" % (c.state(removal), found)


main(test)
