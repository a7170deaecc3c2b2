#!/usr/bin/env python3
"""A follower that is slower than the majority copies the table again and again; shows what one member's death then costs (C19, C9).

Scaled down: --log-retention 1, 80,000 new hashes/s (2.4 MB/s), and one follower that is sent 1 MB/s at most. After 100 s the
other follower is killed, and the next acknowledgement is timed. CONTROL=1 leaves the link alone.
"""

import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(member_flags=["--log-retention", "1"], cache=64, patience=90, own_gids=True).start().await_healthy()
    leader = c.leader()
    slow, other = [m for m in c.members if m is not leader]
    if not CONTROL:
        c.nft(
            "table inet slow { chain out { type filter hook output priority 0;\n"
            + "tcp dport %d meta length > 1000 limit rate over 1 mbytes/second drop\n" % slow.mesh_port
            + "}\n}\n"
        )
    end, i = time.time() + 100, 0
    while time.time() < end:
        began, i = time.time(), i + 1
        c.publish_cids("more-%d" % i, cids("more-%d" % i, 80000), timeout=60)
        time.sleep(max(0, began + 1 - time.time()))
    copies = slow.logged('"copying the table"')
    say(
        i,
        "advertisements; copies begun:",
        copies,
        "finished:",
        slow.logged("copied the table"),
        "; /ready:",
        slow.why(),
        "; status:",
        c.problems() or "Healthy",
    )
    other.kill()
    began = time.time()
    acknowledged = c.publish_cids("last", cids("last", 100), timeout=5, check=False) or wait(
        "", lambda: c.publish_cids("", timeout=5, check=False), 60, needed=False
    )
    return copies >= 2, "the follower began %d copies of the table; after the other's death, %s in %.0f s" % (
        copies,
        "acknowledged" if acknowledged else "nothing was acknowledged",
        time.time() - began,
    )


main(scenario)
