#!/usr/bin/env python3
"""/metadata gives 404 seconds after a removal, if the alias's shard has moved since. No node restarts (R12).

Trigger: format ipni. A provider moves the content of 200 small contexts to another, and removes them. Then `group add`. CONTROL=1: no group add.
MODE=replace replaces all three nodes instead. MODE=restart restarts the node that is asked, after it has flushed its store.

Promise: protocol.md: /metadata "still answers for 70 s after a context is removed or its provider is rebuilt".

Cause: removedContexts (node/replica/disk) is filled only by removals that a node applies while it holds slots, and is not copied with a shard.
"""

import hashlib

from rig import *

COUNT, MODE = 200, os.environ.get("MODE", "add")


def scenario() -> tuple[bool, str]:
    c = Cluster()
    ingest, chain = c.plan(member_flags=["--format", "ipni"], cache=64, patience=90).start().await_healthy().workers[0].url, Chain()
    server = Server(chain, c.take_port())
    for _ in range(3):
        c.add_node().start()
    wait("the spares", lambda: len(c.status().get("nodes") or []) == 6)

    def publish() -> None:
        server.frozen_head = chain.signed_head()
        request(ingest + "/announce", *json_announce(chain.head, server.multiaddr()))
        wait("the acknowledgement", lambda: '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (ingest, chain.head), timeout=2)[1])

    def statuses() -> list[int]:
        return [fetch(c.nodes[0].url + "/metadata/" + b58(hashlib.sha256(chain.key.raw_id + b"%d" % i).digest()), timeout=10)[0] for i in range(COUNT)]

    content = hashes("content", COUNT)
    for i in range(COUNT):
        chain.ad(b"%d" % i, content[i : i + 1])
    chain.ad(b"all", content)
    publish()
    for i in range(COUNT):
        chain.ad(b"%d" % i, remove=True)
    removed = time.time()
    publish()
    if set(statuses()) != {200}:
        raise SetupFailed("the removals were forgotten at once")
    if CONTROL:
        pass
    elif MODE == "add":
        c.admin("group", "add")
    elif MODE == "replace":
        for p in c.nodes[:3]:
            c.admin("group", "replace", p.name, "--wait")
    else:
        time.sleep(6)
        c.nodes[0].kill()
        c.nodes[0].start()
        wait("the node", c.nodes[0].ready)
    until(lambda: 404 in statuses(), 25, 0.5)
    lost = COUNT - statuses().count(200)
    return lost > 0, "%.0f s after their removal, %d of %d contexts give no metadata" % (time.time() - removed, lost, COUNT)


main(scenario)
