#!/usr/bin/env python3
"""A node whose records take longer to copy than the log is retained throws them away and starts again, without end (C18, C11).

Scaled down: --log-retention 2, 110,000 contexts, 80,000 new hashes/s, and nodes that send to the empty one at 400 kB/s.
Its link to the catalog is not limited. CONTROL=1 has --log-retention 128, which outlasts the copy.
"""

import subprocess
import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(member_flags=["--log-retention", "128" if CONTROL else "2"], cache=64, patience=90, own_gids=True).start().await_healthy()
    load = [
        HUSHDEX + "-lab",
        "providers",
        "--ingest",
        c.workers[0].url,
        "--find",
        c.nodes[0].url,
        "--providers",
        "50",
        "--hashes",
        "400000",
        "--contexts",
        "110000",
        "--stream",
        "20000000",
        "--listen",
        "127.0.0.1:%d" % c.take_port(),
    ]
    subprocess.run(load + ["--duration", "1s", "--ingest-rate", "1000"], capture_output=True, timeout=120)
    say("loaded")
    for i in range(3):
        c.publish_cids("base-%d" % i, cids("base-%d" % i, 300000), timeout=60)
    node = c.nodes[2]
    stop = time.time() + 100
    node.kill(), node.wipe()
    c.nft(
        "table inet slow { chain out { type filter hook output priority 0;\n"
        + "".join("tcp sport %d meta length > 1000 limit rate over 400 kbytes/second drop\n" % n.mesh_port for n in c.nodes[:2])
        + "}\n}\n"
    )
    node.start()
    i = 0
    while time.time() < stop:
        began, i = time.time(), i + 1
        c.publish_cids("more-%d" % i, cids("more-%d" % i, 80000), timeout=60)
        time.sleep(max(0, began + 1 - time.time()))
    again = node.logged("starting again with an empty store")
    say(i, "advertisements; /ready:", node.why(), "; status:", c.problems())
    c.nft("flush ruleset\n")
    say("ready once the load and the limit have ended:", wait("", node.ready, 40, needed=False))
    return again >= 2, "in 100 s of load the node threw its records away %d times" % again


main(scenario)
