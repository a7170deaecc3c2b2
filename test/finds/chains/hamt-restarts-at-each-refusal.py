#!/usr/bin/env python3
"""A HAMT is never ingested from a server whose rate limit answers 403.

Trigger: an advertisement's entries are a HAMT of 221 nodes. The server gives 50 blocks in any 5 s, and 403 past that, as a firewall's rate rule does.
STATUS=404 or STATUS=200 (an empty page) gives that instead. The removal of another context waits behind the advertisement.

Promise (P1, C15): a publisher's HAMT works as its chunks do, and passing faults only delay a chain.

Cause: EntryReader.readHAMT (ingest/fetch) keeps the nodes that it has gathered only after ErrUnreachable.
After any other error the piece starts again at its first node, so it needs all its 64 nodes in one go.

CONTROL=1 refuses as often, with 503. MODE=chunks, a second control, has 220 chunks instead.
"""

import itertools
from typing import Any

from rig import *


def test() -> tuple[bool, str]:
    c, chain, old, new = Cluster().up(), Chain(), hashes("old", 20), hashes("new", 220)
    server, requests = c.serve(chain), itertools.count(1)
    chain.ad(b"old", old)
    c.publish(server)
    if os.environ.get("MODE") == "chunks":
        root = chain.chunks(new, 1)
    else:
        leaves = [chain.put([b"\x01", [[[h, True]]]]) for h in new]
        root = chain.put({"hashAlg": 0x22, "bucketSize": 3, "hamt": [b"\x0f" + b"\xff" * 27, leaves]})
    chain.ad(b"new", entries=root)
    head = chain.ad(b"old", remove=True)
    status = 503 if CONTROL else int(os.environ.get("STATUS", "403"))
    served: list[float] = []

    def refuse_some(name: str, handler: Any) -> Any:
        if name == "head":
            return None
        next(requests)
        if sum(at > time.time() - 5 for at in served) >= 50:
            return handler.answer(status)
        served.append(time.time())
        return None

    server.hook, began = refuse_some, time.time()
    while c.state(head) != "acknowledged" and time.time() < began + int(os.environ.get("WAIT", "90")):
        c.announce(server)
        time.sleep(3)
    removed, added = c.found(old, chain.id), c.found(new, chain.id)
    seen = "after %.0f s and %d requests, %d of 20 removed hashes and %d of 220 new ones are found; the chain's reason is: %s"
    return removed > 0 or added < 220, seen % (time.time() - began, next(requests) - 1, removed, added, c.chain_status(chain).get("Reason"))


main(test)
