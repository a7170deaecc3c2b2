#!/usr/bin/env python3
"""A restore without --reindex makes every node delete its data, if the backup holds a step that the nodes had not got.

While a provider publishes, the operator stops the nodes and the worker, takes a last backup, and restores it without
--reindex, keeping the nodes' folders. The documented condition holds: the worker has been stopped since before the backup.
The restored members lack the entries of the unacknowledged step, so they tell each node that it is behind the trimmed
log, and each deletes its store to copy from the others. CONTROL=1 stops the worker first and lets the nodes catch up."""

from rig import *


def test():
    c = Cluster().plan(nodes=int(os.environ.get("NODES", 3)), member_flags=os.environ.get("MEMBER_FLAGS", "").split()).start().await_healthy()
    p = Publisher(c, "provider")
    content = hashes("a", 200000)
    p.publish("a", content)
    stop = threading.Event()

    def feed():
        for i in range(10**6):
            p.add("t%d" % i, hashes("t%d" % i, 200))
            p.announce()
            if stop.wait(0.03):
                return

    threading.Thread(target=feed, daemon=True).start()
    time.sleep(4)
    if not CONTROL:
        c.stop(c.nodes)
    stop.set()
    time.sleep(0.1)
    c.stop(c.workers)
    time.sleep(3)
    c.admin("catalog", "backup", c.path("backup"))
    status = c.status()
    say("committed to %d, acknowledged to %d" % (status["committed"], status["published"]))
    c.restore(c.path("backup"), "--keep", c.orders())
    time.sleep(10)
    end = time.time() + 40
    while c.status()["problems"] and time.time() < end:
        time.sleep(1)
    got, stalled = c.count(content[::200], p), c.status().get("stalled")
    for problem in c.status()["problems"]:
        say("Problem:", problem)
    wiped = [n.name for n in c.nodes if "starting again with an empty store" in n.tail(10**7)]
    say("entries on each node:", {n["name"]: n["entries"] for n in c.status()["nodes"]})
    return got != {"found": 1000} or stalled, "nodes that deleted their store: %s; 1000 acknowledged hashes: %s; acknowledgements %s" % (
        wiped or "none",
        got,
        "are stalled" if stalled else "go on",
    )


main(test)
