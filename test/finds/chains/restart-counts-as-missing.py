#!/usr/bin/env python3
"""`skip-missing` gives up a block that answered 404 for a moment before its server's outage, and for a moment after.

Trigger: `provider skip-missing` is set. A new advertisement answers 404 for a moment. The whole server then answers 503 for some seconds. When it is back, the
advertisement is late by 0.5 s more. A removal comes before it in the chain. MODE=entries does the same with its entries. Six providers do so.
Promise (I17, B3; ingestion.md, "Skipping"): it applies when a block "has itself answered nothing but 404, 410 or 204 for 2 s, while the publisher serves other blocks".
Cause: while the head cannot be fetched, catchUp returns before it asks for the block, and nothing clears missingAds or missingEntries (ingest/chain/absence.go).
So the outage counts toward the 2 s.
CONTROL=1 answers 503 in place of the first 404s.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import *


def loses_change(c: Cluster, outage: int) -> bool:
    chain, old, new = Chain(), hashes("old", 5), hashes("new", 5)
    server, early, began, late = c.serve(chain), [], [], []
    chain.ad(b"old", old)
    c.publish(server)
    c.admin("provider", "skip-missing", chain.id)
    server.frozen_head = chain.signed_head()
    chain.ad(b"old", remove=True)
    ad = chain.ad(b"new", new)
    chain.ad(b"last", hashes("last", 5))
    block = str(chain.entries_of[ad] if os.environ.get("MODE") == "entries" else ad)

    def restarting(name: str, handler: Any) -> bool:
        if name == "head" and early and not began:
            began.append(time.time())
        if began and time.time() < began[0] + outage:
            return handler.answer(503)
        if name != block:
            return False
        if not began:
            early.append(time.time())
            return handler.answer(503 if CONTROL else 404)
        return time.time() < min(late, default=time.time()) + 0.5 and (late.append(time.time()) or handler.answer(404))

    server.hook, server.frozen_head = restarting, None
    c.announce(server)
    c.await_state(chain.head, seconds=90)
    say("%.2f s of failures, an outage of %d s, and %.2f s of 404s: %s" % (early[-1] - early[0], outage, late[-1] - late[0], c.state(ad)))
    return (c.found(old, chain.id), c.found(new, chain.id)) != (0, 5)


def test() -> tuple[bool, str]:
    c = Cluster().up()
    with ThreadPoolExecutor(6) as pool:
        lost = sum(pool.map(lambda outage: loses_change(c, outage), range(3, 9)))
    return lost > 0, "%d of 6 providers lost changes, after under 0.5 s of 404s" % lost


main(test)
