#!/usr/bin/env python3
"""New machines with new node names vouch for a stale survivor: removed content returns, acknowledged content reads as nobody, and status is Healthy.

Trigger: three machines, each with a member and a node. Machine 1 is down while a removal and an addition are acknowledged. Machines 2 and 3 are
then lost. The operator does as docs/catalog.md says: "If one member's disk survives, do not restore. Start that member, and start the others with
empty folders." The new machines' nodes have names of their own, so they are spares. The worker keeps its folder. Nobody gives `catalog trust`.
MODE=auto (the default): no order is given. The spares get the places after --replace-after (10 s here, 10 min by default).
MODE=order: the operator runs `group replace`, as status advises.
CONTROL=1: the new nodes have the lost nodes' names. No node answers, as promised.

Promises C3, C4. docs/catalog.md: "If most nodes have lost their disks too, nothing can show that the survivor was up to date. No node answers then
until you confirm it with `hushdex catalog trust`." docs/architecture.md: "A node that starts empty meanwhile is no such witness".

Cause: Detector.NoteReport (catalog/rollback) puts a node in `emptied` only if it is at position 0 while it is in the map. A spare follows the log
before it gets a place. And the Planner replaces nodes, and rounds publish that, while the log is unverified.
"""

from rig import *

MODE = os.environ.get("MODE", "auto")


def test() -> tuple[bool, str]:
    c = Cluster().plan(member_flags=["--replace-after", "10s"] if MODE == "auto" else []).start().await_healthy()
    p, removed, added = Publisher(c, "provider"), hashes("a", 20), hashes("b", 20)
    p.publish("a", removed)
    time.sleep(2)
    c.stop([c.members[0], c.nodes[0]])
    p.publish("a", remove=True)
    p.publish("b", added)
    p.down = True  # or the index would fetch them again
    lost = c.nodes[1:]
    c.stop(c.members[1:] + lost, signal.SIGKILL)
    for process in c.members[1:] + lost:
        process.wipe()
    c.start(c.members + c.nodes[:1] + (lost if CONTROL else c.add_nodes(3)[1:]))
    wait("a leader", lambda: c.status().get("nodes"))
    time.sleep(4)
    say("status:", *c.status()["problems"])
    for node in lost if MODE == "order" and not CONTROL else []:
        c.admin("group", "replace", node.name, check=False)
    until(lambda: "found" in c.count(removed, p, flags=["--timeout", "1s"]), 70, 1)
    until(lambda: not c.status().get("problems"), 15, 1)
    old, new = (c.count(content, p, flags=["--timeout", "1s"]) for content in (removed, added))
    return "found" in old or "absent" in new, "removed: %s; added: %s; status: %s" % (old, new, c.status().get("problems") or "Healthy")


main(test)
