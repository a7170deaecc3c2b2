#!/usr/bin/env python3
"""ONE member that is started on the folder of another catalog overwrites the other two members' catalog.

A trial cluster once ran with the same addresses and credentials, and saw more elections and more content. Later one follower of the
real cluster is restarted with the trial's --dir by mistake. It wins the election, and the two good members replace their tables by
its own. Only its own, right folder still has the real catalog, and once it is restarted there it is overwritten too.
CONTROL=1 restarts the follower with an empty folder."""

from rig import *


def test():
    c = Cluster().plan(member_flags=["--log-retention", "1", "--format", "ipni"]).start().await_healthy()
    trial = Publisher(c, "trial")
    for i in range(12):
        trial.publish("t%d" % i, hashes("t%d" % i, 100000))
    for _ in range(3):
        leader = next(m for m in c.members if m.mesh == c.status()["leader"])
        c.stop([leader])
        leader.start()
        time.sleep(1)
        c.await_healthy()
    trial.publish("last", hashes("last", 10))
    time.sleep(3)
    c.stop(c.procs)
    trial.down = True
    for m in c.members:
        os.rename(m.dir, m.dir + "-trial")
    for process in c.procs:
        process.wipe()

    c.start().await_healthy()
    p = Publisher(c, "provider")
    content = hashes("a", 1000)
    p.publish("a", content)
    follower = next(m for m in c.members if m.mesh != c.status()["leader"])
    c.stop([follower])
    right = follower.dir
    follower.dir += "-empty" if CONTROL else "-trial"
    follower.start()
    time.sleep(10)
    say("with the wrong folder:", c.status()["problems"][:1])
    c.stop([follower])
    follower.dir = right
    c.start()
    time.sleep(15)
    status, got = c.status(), c.count(content, p)
    for problem in status["problems"]:
        say("Problem:", problem)
    copied = [m.name for m in c.members if "copied the table" in m.tail(10**6).split("msg=starting")[-1]]
    known = p.id in [s["id"] for s in status.get("providers") or []]
    return not known or got != {"found": 1000}, "after --dir was corrected: tables replaced on %s; the catalog %s the provider; lookups: %s" % (
        copied or "none",
        "knows" if known else "has lost",
        got,
    )


main(test)
