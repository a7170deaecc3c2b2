#!/usr/bin/env python3
"""A burst of removals keeps a full group's disks full after `group add` has moved a third of its data away, so all additions go on waiting (C28, C29).

Trigger: format ipni. Plain ingestion fills one group of two. A provider removes 3,000 contexts at once, and again every 25 s.
After the first burst the operator runs `group add`, which succeeds. No fault is needed. CONTROL=1: each burst has 1,000 contexts.

Promise: `group add` relieves a full group, and dead space is at most an eighth of a store.

Cause: a write that removes over 1,024 contexts, or swaps a rebuilt provider, keeps the view from before it (formerViews, in node/replica/disk).
Since 8c509ed6 that lasts 70 s, not 10. The view pins every file, so merges take room and free none, and a full disk does not end it.
"""

import random

from rig import *

private_namespaces()
MIB, EVERY, ROUNDS = 128, 25, 4
BATCH = 1000 if CONTROL else 3000


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(nodes=6, member_flags=["--format", "ipni", "--log-retention", "16"], cache=64, patience=90, own_gids=True)
    small = c.nodes[3:]
    for p in c.nodes:
        c.small_disk(p, MIB if p in small else 4 * MIB)
    c.start().await_healthy()
    for _ in range(3):
        c.small_disk(c.add_node(), 4 * MIB)
        c.nodes[-1].start()
    bulk, other, rng = Chain(), Chain(), random.Random(1)
    servers = {chain: Server(chain, c.take_port()) for chain in (bulk, other)}

    def announce(chain: Chain) -> None:
        request(c.workers[0].url + "/announce", *json_announce(chain.head, servers[chain].multiaddr()))

    def acknowledged(chain: Chain) -> bool:
        return '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (c.workers[0].url, chain.head), timeout=2)[1]

    def add() -> None:
        bulk.ad(rng.randbytes(64), [b"\x12\x20" + rng.randbytes(32) for _ in range(100_000)])
        announce(bulk)

    def remove(batch: int) -> None:
        for i in range(batch * BATCH, (batch + 1) * BATCH):
            other.ad(b"%d" % i, remove=True)
        announce(other)

    def free() -> list[int]:
        return [shutil.disk_usage(p.dir).free >> 20 for p in small]

    for i in range(ROUNDS * BATCH):
        other.ad(b"%d" % i, hashes(str(i), 1))
    announce(other)
    wait("an acknowledgement", lambda: acknowledged(other), 200)
    while not bulk.head or until(lambda: acknowledged(bulk), 5) or "no space" not in str(c.problems()):
        add()
    remove(0)
    until(lambda: acknowledged(other), 5)
    add()
    say("free MiB:", free(), "group add ->", c.admin("group", "add", "--wait", timeout=60, check=False).outcome)
    began, later = time.time(), []

    def takes_additions() -> bool:
        if acknowledged(bulk):
            later.append(bulk.head)
            add()
        return len(later) > 3

    for batch in range(1, ROUNDS):
        for _ in range(5):
            if until(takes_additions, EVERY / 5, 0.5):
                return False, "relieved %.0f s after the move; free MiB: %s" % (time.time() - began, free())
            say("free MiB:", free(), "additions acknowledged:", len(later))
        remove(batch)
    return True, "not relieved %.0f s after the move; free MiB: %s; status: %s" % (time.time() - began, free(), c.problems())


main(scenario)
