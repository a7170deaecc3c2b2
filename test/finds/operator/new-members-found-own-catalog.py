#!/usr/bin/env python3
"""Moving the catalog to three new machines destroys it, and every `catalog replace` reports success.

The three new members are started with empty folders and the new --catalog list, and `catalog replace OLD NEW`
is run for each. The new members have meanwhile founded a catalog of their own. `replace` takes them in all the
same, their log is spliced onto the real one, and in the end every node is refused and every lookup fails.
CONTROL=1 starts each new member just before its turn, with the list of that step."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    p = Publisher(c, "provider")
    content = hashes("a", 1000)
    p.publish("a", content)
    for i in range(20):
        p.publish("b%d" % i, hashes("b%d" % i, 10))
    for _ in range(2):  # a catalog in use has seen a few elections
        leader = next(m for m in c.members if m.mesh == c.status()["leader"])
        c.stop([leader])
        leader.start()
        time.sleep(1)
        c.await_healthy()
    old, new = list(c.members), [c.add("catalog", []) for _ in range(3)]
    if not CONTROL:
        c.members = new
        c.start(new)
        time.sleep(3)
        c.members = list(old)
    codes = []
    for i in range(3):
        c.members[i] = new[i]
        if CONTROL:
            new[i].start()
            time.sleep(1)
        c.members[i] = old[i]
        for _ in range(3):  # replacing the leader may fail at first, with "the catalog is unavailable"
            r = c.admin("catalog", "replace", old[i].mesh, new[i].mesh, check=False)
            if "unavailable" not in r.stderr:
                break
            time.sleep(2)
        codes.append(r.returncode)
        if codes[-1]:
            break
        c.members[i] = new[i]
        time.sleep(3)
        c.stop([old[i]])
        for problem in c.status()["problems"][:2]:
            say("Problem:", problem)
    ad = p.add("late", hashes("late", 10))
    for _ in range(5):
        p.announce()
        time.sleep(3)
    for problem in c.status()["problems"]:
        say("Problem:", problem)
    for m in new:
        if m.child and not m.running():
            say(m.name, "has ended:", next((l for l in m.tail(10**6).splitlines() if l.startswith("panic")), m.tail(1)))
    got, state = c.count(content, p), c.state(ad)
    return got != {"found": 1000} or state != "acknowledged", "replace exited with %s; lookups: %s; a new advertisement is %s" % (codes, got, state)


main(test)
