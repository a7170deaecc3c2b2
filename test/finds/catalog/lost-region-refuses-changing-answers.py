#!/usr/bin/env python3
"""Lookups of content that was just changing fail if the leader and a node are lost together.

Trigger: three regions are RTT (0.12) s apart. A provider changes its address, and the leader's region freezes once a node is in doubt.
Readers ask the other nodes, and a front.
CONTROL=1: only the leader freezes.

Promise: if the catalog's leader fails, such lookups wait for the new leader.
Cause: that leader must first wait out the lost node's lease, which took longer than nodes and fronts let a lookup wait.
"""

import re
from concurrent.futures import ThreadPoolExecutor

from rig import *
from regions import move_away

private_namespaces()
RTT = float(os.environ.get("RTT", "0.12"))


def questions(node: Process) -> list[str]:
    return re.findall(r"questions_total (\d+)", fetch(node.url + "/metrics", timeout=2)[1])


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(cache=64, patience=90, own_gids=True)
    front = c.add("front", name="front")
    front.cache = None
    for region in zip(c.members[:2], c.nodes):
        move_away(c, list(region), RTT)
    c.start().await_healthy()
    content = cids("content", 20)
    c.publish_cids("content", content)
    time.sleep(15)  # The members measure their distances.
    leader = c.leader()
    lost = c.nodes[c.members.index(leader)]
    left = [p for p in c.nodes if p is not lost]
    results, reading = [], True

    def read(name: str, servers: list[Process]) -> None:
        while reading:
            began = time.time()
            results.append((name, c.tally(content, via=servers)[0] == len(content), round(time.time() - began, 1)))

    def move() -> None:
        for port in range(4001, 4020):
            if reading:
                c.publish_cids("later", cids(str(port), 1), addr="/dns4/elsewhere.example/tcp/%d" % port, check=False)

    with ThreadPoolExecutor() as pool:
        try:
            for name, servers in {"nodes": left, "front": [front]}.items():
                pool.submit(read, name, servers)
            time.sleep(1)
            before = [questions(p) for p in left]
            pool.submit(move)
            wait("a lookup in doubt", lambda: [questions(p) for p in left] != before, 60, 0.002)
            for p in [leader] if CONTROL else [leader, lost]:
                p.signal(signal.SIGSTOP)
            time.sleep(7)
        finally:
            reading = False
    failed = sum(not found for _, found, _ in results)
    return failed > 0, "%d of %d readers failed; the slow ones were %s" % (failed, len(results), [r for r in results if r[2] > 0.9])


main(scenario)
