#!/usr/bin/env python3
"""Updates of metadata do not wait for a full group, so they outgrow its reserves. `group add` then cannot relieve it (C28, O24).

Trigger: plain ingestion fills the disks, of MIB (128) each, of one group of two, and additions wait. Another provider then changes the metadata
of its contexts: COUNT advertisements with no entries, about twice the reserve. The operator runs `group add`, with three large spares up. No fault is needed.
CONTROL=1: there are no updates.

Promise: `group add`, `replace` or `cancel` relieves a full group.

Cause: lacksDisk (catalog/admission) holds back only steps with runs. The full group is logged as unserved, and rounds go on without it.
Its nodes must log all those records to reach the new map, and the reserve is sized only for what is unpublished.
"""

import random

from rig import *

private_namespaces()
MIB = int(os.environ.get("MIB", "128"))
COUNT = int(os.environ.get("COUNT", 250 * MIB))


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

    def state(chain: Chain) -> str:
        return fetch("%s/sync/status/ad/%s" % (c.workers[0].url, chain.head), timeout=2)[1]

    def show(when: str) -> None:
        say(when, "free MiB:", [shutil.disk_usage(p.dir).free >> 20 for p in small], "found, absent, failed:", c.tally(sample))
        for problem in c.problems() or []:
            say("   ", problem.replace(c.root, "")[:300])

    sample = [str(Cid(b"\x01\x55" + hashes(str(i), 1)[0])) for i in range(200)]
    for i in range(COUNT):
        other.ad(b"%d" % i, hashes(str(i), 20))
    announce(other)
    wait("an acknowledgement", lambda: '"acknowledged"' in state(other), 200)
    while not bulk.head or until(lambda: '"acknowledged"' in state(bulk), 8) or "no space" not in str(c.problems()):
        bulk.ad(rng.randbytes(64), [b"\x12\x20" + rng.randbytes(32) for _ in range(100_000)])
        announce(bulk)
    show("the disks are full;")
    for i in range(0 if CONTROL else COUNT):
        other.ad(b"%d" % i, metadata=varint(0x300001) + varint(900) + b"x" * 900)
        if i % 1000 == 999:
            announce(other)
    announce(other)
    until(lambda: '"in-progress"' in state(other) or '"acknowledged"' in state(other), 70, 1)
    show("before the order, the last update is %s;" % state(other).strip())
    try:
        say("group add ->", c.admin("group", "add", "--wait", timeout=40, check=False).outcome)
    except subprocess.TimeoutExpired:
        say("group add has not ended after 40 s")
    cured = until(lambda: '"acknowledged"' in state(bulk), 40)
    show("at the end;")
    say("times that each full node emptied its folder:", [p.logged("starting again") for p in small])
    return not cured, "%s; found, absent, failed: %s" % ("all is acknowledged" if cured else "nothing is acknowledged", c.tally(sample))


main(scenario)
