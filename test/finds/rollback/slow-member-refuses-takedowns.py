#!/usr/bin/env python3
"""While ingestion goes at a slow follower's pace, takedowns and announces wait behind bulk data, and are refused (C9, C13, O13, O15, I1).

One follower is sent 1 MB/s at most, and eight providers publish large advertisements. --log-retention 1 only makes the follower
far behind sooner. KB sets the link's speed, and LOADERS the number of providers. CONTROL=1 drops all packets to that follower, a worse fault.
"""

import os
import threading
import time
from rig import *

private_namespaces()
KB, LOADERS = int(os.environ.get("KB", "1000")), int(os.environ.get("LOADERS", "8"))


def scenario():
    c = Cluster().plan(member_flags=["--log-retention", "1"], cache=64, patience=90, own_gids=True).start().await_healthy()
    content = cids("content", 10)
    c.publish_cids("content", content)
    leader = c.leader()
    slow = next(m for m in c.members if m is not leader)
    harm = "drop" if CONTROL else "meta length > 1000 limit rate over %d kbytes/second drop" % KB
    c.nft("table inet slow { chain out { type filter hook output priority 0;\ntcp dport %d %s\n}\n}\n" % (slow.mesh_port, harm))
    done, loaders = threading.Event(), ["large-%d" % i for i in range(LOADERS)]

    def load(provider):
        for i in range(12):
            acknowledged = c.publish_cids("more-%d" % i, cids("%s %d" % (provider, i), 300000), provider=provider, timeout=120, check=False)
            while not acknowledged and not done.is_set():  # its announce was refused
                acknowledged = c.publish_cids("", provider=provider, timeout=120, check=False)
            if done.is_set():
                return

    for p in loaders:
        c.provider_port(p)
        threading.Thread(target=load, args=[p], daemon=True).start()
    wait("the pace", lambda: "at its pace" in " ".join(c.problems() or []), 15 if CONTROL else 60, needed=False)
    time.sleep(5)
    refused = []
    for cid in content:
        began = time.time()
        code, text = c.admin("content", "deny", cid, check=False).outcome
        say("content deny exits", code, "after %.1f s:" % (time.time() - began), text.splitlines()[0])
        refused += [cid] * (code != 0)
    for i in range(3):
        began = time.time()
        say(
            "three hashes of another provider:",
            c.publish_cids("small-%d" % i, cids("small %d" % i, 3), timeout=30, check=False) or c.last_publish[-250:],
            "after %.0f s" % (time.time() - began),
        )
    served = c.tally(refused)[0] if refused else 0
    say("status:", c.problems() or "Healthy")
    done.set()
    return served > 0, "%d of 10 takedowns were refused, and %d of those hashes are still served" % (len(refused), served)


main(scenario)
