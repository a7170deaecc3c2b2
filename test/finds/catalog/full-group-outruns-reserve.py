#!/usr/bin/env python3
"""With two groups or more, a group whose disks fill up cannot be relieved: its lookups and all acknowledgements stop for good (C28, O24).

Trigger: plain ingestion fills the disks, of MIB (256) each, of one group of two. The provider goes on publishing, one and a half times
the nodes' reserve. The operator then runs `group add`, as the manual says, with three large spares up. The full nodes spend their
reserves and never reach the new map, so nothing moves off them. MODE=replace: `group replace` is tried instead. No fault is needed.
CONTROL=1: the provider stops when the disks are full. The same command then ends within seconds.

Promise: `group add`, `replace` or `cancel` relieves a full group, and meanwhile additions wait.

Cause: additions do not wait. After 10 s the full group is logged as unserved (Lagging, nextNeeded in catalog/publish), and rounds go on
without it for 3/4 of --log-budget, 6 GiB. reviewDisks (catalog/admission) holds additions only once nodes report Full, which is
Reserve.Spent, and so only after the order. But the reserve, 256 MiB at most, is sized for what is unpublished, and a node has to log
the whole backlog to reach the map. The new group copies only from nodes that are past that map.
"""

import random

from rig import *

private_namespaces()
MIB, MODE = int(os.environ.get("MIB", "256")), os.environ.get("MODE", "add")
EACH = 100_000  # hashes in an advertisement, which take 6 MiB in each group


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(nodes=6, member_flags=["--format", "ipni", "--log-retention", "16"], cache=64, patience=90, own_gids=True)
    small = c.nodes[3:]
    for p in c.nodes:
        c.small_disk(p, MIB if p in small else 4 * MIB)
    c.start().await_healthy()
    if {n["name"] for n in c.status()["map"]["groups"][1]["nodes"]} != {p.name for p in small}:
        raise SetupFailed("the small disks are not in one group")
    for _ in range(3):
        c.small_disk(c.add_node(), 4 * MIB)
        c.nodes[-1].start()
    chain, rng = Chain(), random.Random(1)
    server = Server(chain, c.take_port())

    def publish() -> list[str]:
        content = [b"\x12\x20" + rng.randbytes(32) for _ in range(EACH)]
        chain.ad(rng.randbytes(64), content)
        request(c.workers[0].url + "/announce", *json_announce(chain.head, server.multiaddr()))
        return [str(Cid(b"\x01\x55" + h)) for h in content[:200]]

    def acknowledged() -> bool:
        return '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (c.workers[0].url, chain.head), timeout=2)[1]

    def show(when: str) -> None:
        s, free = c.status(), [shutil.disk_usage(p.dir).free >> 20 for p in small]
        say(when, "free MiB:", free, "entries:", [n.get("entries", 0) for n in s["nodes"]], "found, absent, failed:", c.tally(sample))
        for problem in s.get("problems") or []:
            say("   ", problem.replace(c.root, "")[:300])

    sample = publish()
    wait("an acknowledgement", acknowledged)
    while until(acknowledged, 8) or "no space" not in str(c.problems()):
        publish()
    show("the disks are full;")
    for _ in range(0 if CONTROL else MIB // 32):  # one and a half reserves
        publish()
    time.sleep(15)
    show("before the order;")
    for order in [["add"]] if MODE == "add" else [["replace", p.name] for p in small]:
        try:
            say("group", *order, "->", c.admin("group", *order, "--wait", timeout=30, check=False).outcome)
        except subprocess.TimeoutExpired:
            say("group", *order, "has not ended after 30 s")
            break
    cured = until(acknowledged, 30)
    show("at the end;")
    return not cured, "%s; found, absent, failed: %s" % ("all is acknowledged" if cured else "nothing is acknowledged", c.tally(sample))


main(scenario)
