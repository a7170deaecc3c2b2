#!/usr/bin/env python3
"""The status of an advertisement whose entries `skip-missing` gives up has "%!w(<nil>)" in place of the block that was missing.

Trigger: `provider skip-missing`, and a publisher that answers 404 for one chunk of entries.

Promise (I6, I7; providers.md): the status gives the reason. It is the only lasting record of which block was missing, and at which address.

Cause: in applier.failed (ingest/chain/entries.go), `done, err := a.supersede(...)` shadows the error that the `else` branch then reports.

CONTROL=1 gives `provider skip` in place of the standing order.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain = Cluster().up(), Chain()
    server = c.serve(chain)
    chain.ad(b"first", hashes("first", 5))
    c.publish(server)
    if not CONTROL:
        c.admin("provider", "skip-missing", chain.id)
    chunk = chain.chunks(hashes("lost", 5))
    server.missing.add(str(chunk))
    ad = chain.ad(b"lost", chunk)
    c.announce(server)
    if CONTROL:
        c.await_state(ad, "waiting")
        c.admin("provider", "skip", chain.id)
    c.await_state(ad, "skipped")
    reason = c.ad_status(ad)["Reason"]
    return str(chunk) not in reason, "the reason is: " + reason


main(test)
