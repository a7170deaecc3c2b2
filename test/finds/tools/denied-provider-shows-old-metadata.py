#!/usr/bin/env python3
"""After `provider deny` has succeeded, /metadata answers for that provider with metadata that an acknowledged advertisement had replaced.

Trigger: format ipni. A provider is rebuilt with `provider reset --forget`, changes a context's metadata, and is denied, all within 10 s.
go-libipni's reader gets that answer if it asked /encrypted/ just before the denial. CONTROL=1 leaves out the rebuild.

Promise (C1, R12). docs/protocol.md: "each one's metadata is from that instant or later".

Cause: Reading.Alias (node/replica/reading.go) turns to formerAlias if the context's provider is hidden. That finds the alias in the view from
before the swap, whose provider number is "swapped out" and was shown there. It does not ask whether the provider is hidden now.
"""

import hashlib

from rig import *


def scenario() -> tuple[bool, str]:
    c = Cluster()
    ingest, chain = c.plan(member_flags=["--format", "ipni"], cache=64, patience=90).start().await_healthy().workers[0].url, Chain()
    server = Server(chain, c.take_port())
    ask = lambda: fetch(c.nodes[0].url + "/metadata/" + b58(hashlib.sha256(chain.key.raw_id + b"context").digest()), timeout=2)

    def publish(*args: object, **options: object) -> tuple[int, str]:
        chain.ad(b"context", *args, **options)
        request(ingest + "/announce", *json_announce(chain.head, server.multiaddr()))
        wait("the acknowledgement", lambda: '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (ingest, chain.head), timeout=2)[1])
        return ask()

    old = publish(hashes("content", 100))
    if not CONTROL:
        c.admin("provider", "reset", "--forget", chain.id)
    time.sleep(3)
    new = publish(metadata=b"\xa0\x12\x00")
    if old == new or {old[0], new[0]} != {200}:
        raise SetupFailed("the metadata did not change: %s, %s" % (old, new))
    c.admin("provider", "deny", chain.id)
    seen = ask()
    return seen == old, "after the denial, /metadata gives " + {old: "the replaced metadata", new: "the newest metadata"}.get(seen, str(seen[0]))


main(scenario)
