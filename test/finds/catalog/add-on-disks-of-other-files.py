#!/usr/bin/env python3
"""After `group add` on full disks that mostly hold other files, the old group serves nothing, or nothing is acknowledged (C28).

Trigger: three nodes have disks of 256 MiB. Other files take all but FREE MiB at once, and ingestion fills the rest.
The operator runs `group add`, with spares on large disks. CONTROL=1: the disks are not filled.

Promise: `group add` relieves a full group, and lookups go on meanwhile.

Cause: a node took no changes until twice its reserve was free, which is more than the move freed.
With FREE=0 the disks are full before the nodes have made their reserves, so they cannot log the new shard map.
"""

import random

from rig import *

private_namespaces()
FREE = int(os.environ.get("FREE", "70"))


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(nodes=3, member_flags=["--format", "ipni"], cache=64, patience=90, own_gids=True)
    for p in c.nodes:
        c.small_disk(p, 256)
    c.start().await_healthy()
    for p in c.nodes:
        p.signal(signal.SIGSTOP)  # so that it does not see the disk half filled
        with open(p.dir + "/other-files", "wb") as f:
            os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(p.dir).free - (FREE << 20))
        p.signal(signal.SIGCONT)
    for _ in range(3):
        c.add_node().start()
    chain, rng = Chain(), random.Random(1)
    server = Server(chain, c.take_port())

    def publish(count: int, seconds: float) -> bool:
        chain.ad(rng.randbytes(64), [b"\x12\x20" + rng.randbytes(32) for _ in range(count)])
        request(c.workers[0].url + "/announce", *json_announce(chain.head, server.multiaddr()))
        return until(lambda: '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (c.workers[0].url, chain.head), timeout=2)[1], seconds)

    def show(when: str) -> None:
        say(when, "free MiB:", [shutil.disk_usage(p.dir).free >> 20 for p in c.nodes[:3]])
        for problem in c.problems() or []:
            say("   ", problem.replace(c.root, "")[:300])

    time.sleep(3)
    while publish(20_000, 12) and not CONTROL:
        pass
    show("before the order;")
    say("group add ->", c.admin("group", "add", check=False).outcome)
    time.sleep(20)
    goes_on = publish(20_000, 30)
    ready = until(lambda: sum(fetch(p.url + "/ready", timeout=2)[0] == 200 for p in c.nodes[:3]) >= 2, 10)
    show("at the end;")
    return not (goes_on and ready), "an addition is acknowledged: %s; most of the old group is ready: %s" % (bool(goes_on), bool(ready))


main(scenario)
