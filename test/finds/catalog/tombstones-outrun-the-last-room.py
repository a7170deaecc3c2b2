#!/usr/bin/env python3
"""A burst of removals must not fill disks that have only just enough room for tombstones.

Trigger: format ipni. Other files leave the nodes 1 MiB more than four reserves. A provider then removes all its contexts, which have long metadata.
CONTROL=1: format compact, which has no tombstones.
"""

from rig import *

private_namespaces()
MIB, BATCH, COUNT = 96, 1000, 15_000
METADATA = varint(0x300001) + varint(1000) + b"x" * 1000


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(member_flags=["--format", "compact" if CONTROL else "ipni"], cache=64, patience=90, own_gids=True)
    for p in c.nodes:
        c.small_disk(p, MIB)
    c.start().await_healthy()
    chain, least = Chain(), [MIB]
    server = Server(chain, c.take_port())

    def acknowledged() -> bool:
        least.append(min(shutil.disk_usage(p.dir).free >> 20 for p in c.nodes))
        return '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (c.workers[0].url, chain.head), timeout=2)[1]

    def publish(seconds: float) -> bool:
        request(c.workers[0].url + "/announce", *json_announce(chain.head, server.multiaddr()))
        return until(acknowledged, seconds)

    for i in range(COUNT):
        chain.ad(b"%d" % i, hashes(str(i), 1), metadata=METADATA)
        if i % BATCH == BATCH - 1 and not publish(60):
            raise SetupFailed("the contexts were not acknowledged")
    time.sleep(10)
    if min(least) < MIB // 2:  # Tombstones have stopped, and resume 70 s after there is room.
        time.sleep(80)
    for p in c.nodes:
        with open(p.dir + "/other", "wb") as other:
            other.write(bytes(shutil.disk_usage(p.dir).free - (MIB // 2 + 1 << 20)))
    server.frozen_head = chain.signed_head()
    for i in range(COUNT):
        chain.ad(b"%d" % i, remove=True)
    server.frozen_head, began = None, time.time()
    least.clear()
    removed = publish(60)
    return not removed, "%d removals were %sacknowledged after %.0f s; the disks had %d MiB free at the least" % (
        COUNT,
        "" if removed else "not ",
        time.time() - began,
        min(least),
    )


main(scenario)
