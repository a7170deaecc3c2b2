#!/usr/bin/env python3
"""After `catalog restore` without --reindex, no node or front with an empty folder can join any more.

The restore follows docs/catalog.md (workers stopped since before the backup) and ends Healthy. Then one node loses its
disk and is restarted, and a new node and a new front are started. All three wipe their store about 80 times a second, without end.
It takes a catalog that had not yet trimmed its log (under about 80 MiB of it, by default).
CONTROL=1 restarts the whole cluster in place of the restore."""

from rig import *


def test():
    c = Cluster().plan(member_flags=os.environ.get("MEMBER_FLAGS", "").split()).start().await_healthy()
    p = Publisher(c, "provider")
    p.publish("a", hashes("a", int(os.environ.get("HASHES", 100000))))
    p.publish("b", hashes("b", 10))
    c.stop(c.workers)
    c.admin("catalog", "backup", c.path("backup"))
    if CONTROL:
        c.stop(c.procs)
        c.start()
    else:
        c.restore(c.path("backup"), "--keep", c.orders())
    c.await_healthy()
    p.publish("c", hashes("c", 1000))
    lost = c.nodes[0]
    c.stop([lost], signal.SIGKILL)
    lost.wipe()
    empty = [lost, *c.add_nodes(1), c.add("front", [])]
    c.start()
    end = time.time() + 60
    while time.time() < end and (c.status()["problems"] or any(n.get("/ready")[0] != 200 for n in empty)):
        time.sleep(1)
    for problem in c.status()["problems"]:
        say("Problem:", problem)
    wipes = {n.name: n.tail(10**7).count("starting again with an empty store") for n in empty}
    return max(wipes.values()) > 20, "times that each empty process began again within 60 s: %s" % wipes


main(test)
