#!/usr/bin/env python3
"""A spare that could not even create its store takes a dead node's place, though a sound spare is up. The group never gets its third copy back.

Trigger: two spares in one zone. The first one's disk is full when it starts, and status names that. Then a node of that zone dies.
CONTROL=1 fills no disk.

Promise (O24, C11): a spare replaces a dead node.

Cause: such a node runs on a placeholder in memory. Disk.Describe (node/replica/disk/status.go) sets NoRoom and WritesFail only from failed jobs, and not
from files.unopened. So Planner.successors takes it for sound, and Table.Outage never makes it due for replacement.
Needs root.
"""

from rig import *


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(member_flags=["--replace-after", "5s"], cache=64, patience=90, own_gids=True).start().await_healthy()
    c.publish_cids("content", cids("content", 20000))
    full, sound = c.add_node(), c.add_node()
    for spare in full, sound:
        spare.flags = list(c.nodes[0].flags)
        c.small_disk(spare, 64)
        if spare is full and not CONTROL:
            subprocess.run(["dd", "if=/dev/zero", "of=" + spare.dir + "/other-data", "bs=4k"], capture_output=True)
        spare.dir += "/node"
        spare.start()
        wait("the spare", lambda: spare.name in [n["name"] for n in c.status()["nodes"]])
    c.publish_cids("later", cids("later", 500))
    time.sleep(3)
    say("status:", *c.problems() or ["Healthy"])
    c.nodes[0].kill()
    time.sleep(5)
    whole = until(lambda: all(n.get("up") and n.get("complete") for n in c.status()["nodes"] if n.get("group")), 40, 0.5)
    say("status:", *c.problems() or ["Healthy"])
    return not whole, "the group is %s; whole after 45 s: %s" % ([n["name"] for n in c.status()["map"]["groups"][0]["nodes"]], whole)


private_namespaces()
main(scenario)
