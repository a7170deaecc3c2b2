#!/usr/bin/env python3
"""Two nodes of a group are full and the third has room. `group add`, the manual's remedy, then stops all acknowledgements (C28, C12, O24).

Trigger: two disks of a group have 128 MiB, and the third 512. Plain ingestion fills the two. The group goes on with the third, for
a million hashes more. The operator runs `group add --wait`, which says "done". From then on nothing is acknowledged.
MODE=replace: `group replace` of each full node is tried instead. CONTROL=1: no order is given.
DISKS=unequal: the two disks are small from the start, so their group gets a fifth of the index. The other group's disks then grow.

Promise: `group add` or `replace` relieves a full group, and a group with one node left goes on with all acknowledgements.

Cause: reviewDisks (catalog/admission) lets the log outgrow the reserves if a third node is roomy. At the new map the full nodes spend
their reserves all the same, and cannot reach it. `spending` then holds all additions, though the third node has as much room as before.
"""

import random

from rig import *

private_namespaces()
MIB, MODE = 128, os.environ.get("MODE", "add")
UNEQUAL = os.environ.get("DISKS") == "unequal"


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(nodes=6, member_flags=["--format", "ipni", "--log-retention", "16"], cache=64, patience=90, own_gids=True)
    small = c.nodes[3:5]
    for p in c.nodes:
        c.small_disk(p, MIB if UNEQUAL and p in small else 4 * MIB)
    c.start().await_healthy()
    # Shares follow the disks' sizes at the start. Without this change, the other group would fill along with the small disks.
    for p, mib in [(p, 16 * MIB) for p in c.nodes[:3]] if UNEQUAL else [(p, MIB) for p in small]:
        subprocess.run(["mount", "-o", "remount,size=%dm" % mib, p.dir], check=True)
    if not {n["name"] for n in c.status()["map"]["groups"][1]["nodes"]} > {p.name for p in small}:
        raise SetupFailed("the small disks are not in one group")
    for _ in range(5):
        c.small_disk(c.add_node(), 4 * MIB)
        c.nodes[-1].start()
    chain, rng = Chain(), random.Random(1)
    server = Server(chain, c.take_port())

    def publish(count: int, seconds: float) -> bool:
        chain.ad(rng.randbytes(64), [b"\x12\x20" + rng.randbytes(32) for _ in range(count)])
        request(c.workers[0].url + "/announce", *json_announce(chain.head, server.multiaddr()))
        return until(lambda: '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (c.workers[0].url, chain.head), timeout=2)[1], seconds)

    def show(when: str) -> None:
        say(when, "free MiB:", [shutil.disk_usage(p.dir).free >> 20 for p in c.nodes[3:6]])
        for problem in c.problems() or []:
            say("   ", problem.replace(c.root, "")[:300])

    while str(c.problems()).count("no space") < 2:
        publish(100_000, 8)
    if not all(publish(100_000, 40) for _ in range(10)):
        raise SetupFailed("the group does not go on with one node")
    show("before the order;")
    for order in [] if CONTROL else [["add"]] if MODE == "add" else [["replace", p.name] for p in small]:
        say("group", *order, "->", c.admin("group", *order, "--wait", check=False).outcome)
    time.sleep(10)
    goes_on = publish(10, 30)
    show("at the end;")
    for p in [] if goes_on else small:
        say("group replace", p.name, "->", c.admin("group", "replace", p.name, "--wait", check=False).outcome, "acknowledged:", publish(10, 10))
    return not goes_on, "ten more hashes were %sacknowledged in 30 s" % ("" if goes_on else "not ")


main(scenario)
