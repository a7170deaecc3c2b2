#!/usr/bin/env python3
"""A provider that has filled a group's disks removes all its contexts. That must be acknowledged, and must make room for additions.

Trigger: format ipni, where each removal leaves a tombstone as large as the context's record. The contexts have long metadata, and are large.
MODE=small: they are small. CONTROL=1: format compact, which has no tombstones.
MODE=full: the disks fill until a majority can log nothing, which also happens by chance. No removal can then be logged either.
"""

from rig import *

private_namespaces()
MIB, BATCH, SMALL = 96, 2000, os.environ.get("MODE") == "small"
FULL = "waiting for a majority" if os.environ.get("MODE") == "full" else "no space"
SIZE = 150 if SMALL else 1000
METADATA = varint(0x300001) + varint(SIZE) + b"x" * SIZE


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(member_flags=["--format", "compact" if CONTROL else "ipni"], cache=64, patience=90, own_gids=True)
    for p in c.nodes:
        c.small_disk(p, MIB)
    c.start().await_healthy()
    remover, filler = Chain(), Chain()
    servers = {chain: Server(chain, c.take_port()) for chain in (remover, filler)}

    def publish(chain: Chain, seconds: float) -> bool:
        request(c.workers[0].url + "/announce", *json_announce(chain.head, servers[chain].multiaddr()))
        return until(lambda: '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (c.workers[0].url, chain.head), timeout=2)[1], seconds)

    def free() -> list[int]:
        return [shutil.disk_usage(p.dir).free >> 20 for p in c.nodes]

    count = 0
    while min(free()) > MIB // 2:
        for i in range(count, count + BATCH):
            remover.ad(b"%d" % i, hashes(str(i), 1), metadata=METADATA)
        count += BATCH
        if not publish(remover, 60):
            raise SetupFailed("the contexts were not acknowledged")
    while FULL not in str(c.problems()):
        filler.ad(os.urandom(8), [b"\x12\x20" + os.urandom(32) for _ in range(10_000)])
        publish(filler, 3)
    say("full, with", count, "contexts; free MiB:", free())
    for i in range(count):
        remover.ad(b"%d" % i, remove=True)
    began = time.time()
    if not publish(remover, 200):
        return True, "%d removals were not acknowledged in 200 s; free MiB: %s; status: %s" % (count, free(), c.problems())
    removed = time.time() - began
    filler.ad(b"last", hashes("last", 100))
    relieved = publish(filler, 200)
    return not relieved, "%d removals took %.0f s, and an addition %s after %.0f s; free MiB: %s" % (
        count,
        removed,
        "was acknowledged" if relieved else "still waits",
        time.time() - began,
        free(),
    )


main(scenario)
