#!/usr/bin/env python3
"""/metadata forgets removed contexts early, so go-libipni's reader says "nobody" for content that has just moved.

Trigger: format ipni. A provider removes 40,000 contexts with long metadata. CONTROL=1: 2,000. MODE=large: they are large contexts.

Promise: docs/protocol.md says that /metadata still answers for 70 s after a context is removed.

Cause: a node kept only 32 MiB of such records (removedContexts, in node/replica/disk).
"""

import hashlib

from rig import *

COUNT, BATCH = 2000 if CONTROL else 40_000, 1000
HASHES = 40 if os.environ.get("MODE") == "large" else 1


def scenario() -> tuple[bool, str]:
    c = Cluster()
    ingest, chain = c.plan(nodes=6, member_flags=["--format", "ipni"], cache=64, patience=90).start().await_healthy().workers[0].url, Chain()
    server = Server(chain, c.take_port())

    def publish(head: bytes) -> float:
        server.frozen_head, began = chain.signed_head(head), time.time()
        request(ingest + "/announce", *json_announce(head, server.multiaddr()))
        wait("the acknowledgement", lambda: '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (ingest, head), timeout=2)[1], 300)
        return began

    def metadata(i: int) -> set[tuple[int, str]]:
        return {fetch(node.url + "/metadata/" + b58(hashlib.sha256(chain.key.raw_id + b"%d" % i).digest()), timeout=2) for node in c.nodes}

    for i in range(COUNT):
        chain.ad(b"%d" % i, hashes(str(i), HASHES), metadata=varint(0x300001) + varint(1000) + b"x" * 1000)
    publish(chain.head)
    before = {i: metadata(i) for i in range(0, COUNT, 400)}
    if {status for answers in before.values() for status, _ in answers} != {200}:
        raise SetupFailed("a live context has no metadata")
    removals = [chain.ad(b"%d" % i, remove=True) for i in range(COUNT)]
    announced = [publish(head) for head in removals[BATCH - 1 :: BATCH]]
    kept = [metadata(i) == before[i] for i in before if time.time() - announced[i // BATCH] < 65]
    if all(kept) and len(kept) < len(before) / 2:
        raise SetupFailed("the removals were too slow")
    return not all(kept), "of %d contexts that were removed in the last 65 s, %d have lost their metadata" % (len(kept), kept.count(False))


main(scenario)
