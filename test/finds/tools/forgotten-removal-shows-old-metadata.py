#!/usr/bin/env python3
"""After a context is removed, /metadata goes back to metadata that an acknowledged advertisement had replaced (C1, R12).

Trigger: format ipni. Any provider is rebuilt. Another then changes a context's metadata, and within a minute removes that context
and 30,000 more, which have long metadata. go-libipni's reader gets that answer if its request for metadata was waiting meanwhile.
CONTROL=1 leaves out the rebuild.

Promise: docs/protocol.md says that "each one's metadata is from that instant or later".

Cause: removedContexts (node/replica/disk) forgets the last record at 32 MiB. Reading.formerAlias then finds the alias in the view from
before the rebuild, which is now kept for 70 s, and takes that older record for the last.
"""

import hashlib

from rig import *

COUNT, BATCH = 30_000, 1000


def scenario() -> tuple[bool, str]:
    c = Cluster()
    ingest, chain, other = c.plan(member_flags=["--format", "ipni"], cache=64, patience=90).start().await_healthy().workers[0].url, Chain(), Chain()
    servers = {each: Server(each, c.take_port()) for each in (chain, other)}

    def publish(of: Chain, head: bytes) -> tuple[int, str]:
        servers[of].frozen_head = of.signed_head(head)
        request(ingest + "/announce", *json_announce(head, servers[of].multiaddr()))
        wait("the acknowledgement", lambda: '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (ingest, head), timeout=2)[1], 120)
        return fetch(c.nodes[0].url + "/metadata/" + b58(hashlib.sha256(chain.key.raw_id + b"context").digest()), timeout=2)

    publish(other, other.ad(b"other", hashes("other", 5)))
    for i in range(COUNT):
        chain.ad(b"%d" % i, hashes(str(i), 1), metadata=varint(0x300001) + varint(1000) + b"x" * 1000)
    old = publish(chain, chain.ad(b"context", hashes("content", 100)))
    update, removal = chain.ad(b"context", metadata=b"\xa0\x12\x00"), chain.ad(b"context", remove=True)
    removals = [chain.ad(b"%d" % i, remove=True) for i in range(COUNT)]
    if not CONTROL:
        c.admin("provider", "reset", "--forget", other.id)
    new = publish(chain, update)
    if old == new or {old[0], new[0]} != {200}:
        raise SetupFailed("the metadata did not change: %s, %s" % (old, new))
    answers = [publish(chain, head) for head in [removal, *removals[BATCH - 1 :: BATCH]]]
    seen = list(dict.fromkeys({old: "the replaced metadata", new: "the newest metadata"}.get(a, str(a[0])) for a in answers))
    return old in answers, "after the removal, /metadata gives " + ", then ".join(seen)


main(scenario)
