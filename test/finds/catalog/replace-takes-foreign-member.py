#!/usr/bin/env python3
"""`catalog replace` takes in members that have founded a cluster of their own, and the catalog is destroyed (O7, C2, C20).

An operator moves the catalog to three new machines. Each is started "with an empty --dir and the new list in --catalog",
the list of the three new addresses. They found a cluster among themselves. Three `catalog replace` then succeed: the two
logs have the same terms and indexes, so Raft takes them for one. Every node refuses the result, and every lookup fails.
CONTROL=1 starts each new member only at its turn, with the list as it is after that one step.
"""

import time
from rig import *


def scenario():
    c = Cluster().plan(cache=64, patience=90).start().await_healthy()
    cids = [cid_of(str(i)) for i in range(10000)]
    if not c.publish_cids("content", cids, check=False):
        raise SetupFailed(c.last_publish)
    olds, news = c.members[:], [c.add_member() for _ in range(3)]
    if not CONTROL:
        for new in news:
            new.start(catalog=c.catalog(news))
        time.sleep(4)
    for old, new in zip(olds, news):
        members = [new if m is old else m for m in c.members]
        if CONTROL:
            new.start(catalog=c.catalog(members))
        for _ in range(3):
            code, text = c.admin("catalog", "replace", old.mesh, new.mesh, check=False).outcome
            if code == 0:
                break
            time.sleep(1)
        say("catalog replace:", text)
        if code != 0:
            break
        c.members = members
        time.sleep(3)
        old.stop()
        say("status:", [p[:230] for p in c.problems() or []][:1])
    c.workers[0].stop()
    c.workers[0].start()
    wait("the worker to listen", lambda: fetch(c.workers[0].url + "/ready", timeout=2)[0])  # `publish` fails at once if its first request does
    acknowledged = c.publish_cids("later", [cid_of("later")], timeout=20, check=False)
    lookups = c.tally(cids[:100])
    say("status:", [p[:230] for p in c.problems() or []][:5])
    died = [m.name + ": " + m.tail(1)[:200] for m in c.members if not m.running()]
    verdict = "acknowledging: %s; lookups (found, absent, failed): %s; members that ended: %s" % (acknowledged, lookups, died)
    return not acknowledged or lookups[0] != 100, verdict


main(scenario)
