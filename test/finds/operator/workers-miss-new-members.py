#!/usr/bin/env python3
"""Running workers do not find new catalog members, so the crash of one member then stops all ingestion for good.

Two followers are replaced as docs/catalog.md says ("Running processes find the new member"), and status is Healthy.
Then the third member, which leads, crashes. The two new ones elect a leader and the nodes follow it, but no worker
knows their addresses. CONTROL=1 replaces only one follower."""

from rig import *


def test():
    c = Cluster().plan(workers=2).start().await_healthy()
    p = Publisher(c, "provider")
    p.publish("a", hashes("a", 100))
    leader = next(m for m in c.members if m.mesh == c.status()["leader"])
    for old in [m for m in c.members if m is not leader][: 1 if CONTROL else 2]:
        new = c.members[c.members.index(old)] = c.add("catalog", [])
        new.start()
        c.admin("catalog", "replace", old.mesh, new.mesh)
        c.stop([old])
        c.await_healthy()
    time.sleep(15)
    p.publish("b", hashes("b", 100))
    if c.await_healthy().status()["leader"] != leader.mesh:
        raise SetupFailed("the lead has changed")
    c.stop([leader], signal.SIGKILL)
    ad, end = p.add("c", hashes("c", 100)), time.time() + 70
    while time.time() < end and (p.announce()[0] != 204 or c.state(ad) != "acknowledged"):
        time.sleep(1)
    status = c.status()
    for problem in status["problems"]:
        say("Problem:", problem)
    if not status.get("leader"):
        raise SetupFailed("the catalog has no leader")
    return time.time() >= end, "the catalog has a leader; the workers' /ready: %s; a new advertisement is %s" % (
        [w.get("/ready")[0] for w in c.workers],
        "not taken in 70 s" if time.time() >= end else "acknowledged",
    )


main(test)
