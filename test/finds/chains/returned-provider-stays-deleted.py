#!/usr/bin/env python3
"""A provider that returns after --delete-after never appears again, if its server answers 404 to a URL with a query and lacks one context's entries.

No skip-missing is set. CONTROL=1: the server ignores queries.
Promise (I22): on return its content appears.
Cause: since 139600e1, takeTurn (ingest/chain/refill.go) gives a debt up only if Serves succeeds, and that takes a 404 for ?fresh= as final.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, kept = Cluster().up(), Chain(), hashes("kept", 5)
    server = c.serve(chain)
    server.hook = lambda name, h: not CONTROL and "?" in h.path and h.answer(404)
    lost = chain.ad(b"lost", hashes("lost", 5))
    chain.ad(b"kept", kept)
    c.publish(server)
    c.delete_after()
    server.stop()
    c.await_deletion(chain.id)
    server.missing.add(str(chain.entries_of[lost]))
    server.start()
    new = chain.ad(b"new", hashes("new", 5))
    c.announce(server)
    back = until(lambda: c.found(kept, chain.id) == 5, 45, 1)
    return not back, "%d of 5 served hashes are listed; the new advertisement is %s" % (c.found(kept, chain.id), c.ad_status(new))


main(test)
