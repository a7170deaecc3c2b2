#!/usr/bin/env python3
"""One of two workers loses its large packets to every member, keeps its publishers, and they get no acknowledgement (C9, I2, O17).

The worker's own link is at fault: it loses packets over 1,400 bytes. The other worker is sound.
MTU=9000 SIZE=8000 is the same with jumbo frames, where TLS handshakes pass. MODE=two harms only its links to the leader and the first follower, and
has no other worker. CONTROL=1 drops all packets on those links, a worse fault.
"""

import os
import subprocess
import time
from rig import *

private_namespaces()
MTU, SIZE, TWO = os.environ.get("MTU", "1500"), int(os.environ.get("SIZE", "1400")), os.environ.get("MODE") == "two"
PATIENCE, HASHES = int(os.environ.get("PATIENCE", "45")), int(os.environ.get("HASHES", "50000"))


def scenario():
    c = Cluster()
    subprocess.run(["ip", "link", "set", "lo", "mtu", MTU], check=True)
    c.plan(workers=1 if TWO else 2, cache=64, patience=90, own_gids=True).start().await_healthy()
    providers = ["provider-%d" % i for i in range(8)]  # so that each worker owns some
    for p in providers:
        c.publish_cids("first", cids(p, 20), provider=p)
    leader, harmed = c.leader(), c.workers[-1]
    members = [leader, next(m for m in c.members if m is not leader)] if TWO else c.members
    rules = ["meta skgid %d tcp dport %d meta length > %d drop" % (harmed.gid, m.mesh_port, 0 if CONTROL else SIZE) for m in members]
    c.nft("table inet hole { chain out { type filter hook output priority 0;\n" + "\n".join(rules) + "\n}\n}\n")
    took = []
    for p in providers:
        began = time.time()
        done = c.publish_cids("more", cids("more " + p, HASHES), provider=p, timeout=PATIENCE, check=False)
        while not done and time.time() < began + PATIENCE:  # an announce that got 503 is repeated
            done = c.publish_cids("", provider=p, timeout=10, check=False)
        if not done:
            say("publish:", c.last_publish[-300:])
            return True, "%s was not acknowledged in %d s; status: %s; the worker's /ready: %s" % (p, PATIENCE, c.problems() or "Healthy", harmed.why())
        took.append(round(time.time() - began))
    return False, "acknowledged after %s s" % took


main(scenario)
