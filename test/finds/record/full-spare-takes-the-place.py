#!/usr/bin/env python3
"""A spare whose disk is known to be full takes a dead node's place, though a sound spare is up. The group never gets its third copy back.

Trigger: two spares in one zone. Other files fill the first one's disk, and status names that. Then a node of that zone dies.
MODE=add: two of five spares are full, and the operator gives `group add`. It takes both, so the move never ends.

Promise (O24, C11): a spare replaces a dead node, and `group add` works.

Cause: Planner.successors (catalog/reshape) leaves out spares with WritesFail, but not those with NoRoom, and `group add` leaves out neither.
A node that only lacks room is never replaced, so the choice is final. Status.Successors leaves out both.

CONTROL=1 fills no disk. Needs root.
"""

from rig import *

ADD = os.environ.get("MODE") == "add"


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(member_flags=["--replace-after", "5s"], cache=64, patience=90, own_gids=True).start().await_healthy()
    c.publish_cids("content", cids("content", 20000))
    spares = [c.add_node() for _ in range(5 if ADD else 2)]
    full = spares[: 2 if ADD else 1]
    for spare in spares:
        if not ADD:
            spare.flags = list(c.nodes[0].flags)
        c.small_disk(spare, 64)
        spare.start()
        wait("the spare", spare.ready)
    if not CONTROL:
        for spare in full:
            subprocess.run(["dd", "if=/dev/zero", "of=" + spare.dir + "/other-data", "bs=4k"], capture_output=True)
    for i in range(3):  # A spare logs the records of large contexts.
        c.publish_cids("later-%d" % i, cids("later-%d" % i, 500), addr="/dns4/%s.example/tcp/%d" % ("x" * 200, i + 1))
    known = lambda: sum(bool(n.get("cannot_write") or "space" in n.get("trouble", "")) for n in c.status()["nodes"]) == len(full)
    for i in range(100):
        if CONTROL or known():
            break
        c.publish_cids("more-%d" % i, cids("more-%d" % i, 200))
    else:
        raise SetupFailed("status names no full spare")
    if ADD:
        say(c.admin("group", "add").text)
    else:
        c.nodes[0].kill()
        time.sleep(5)

    def whole() -> bool:
        status = c.status()
        return not status.get("moving") and all(n.get("up") and n.get("complete") for n in status["nodes"] if n.get("group"))

    ended = until(whole, 30, 0.5)
    say("status:", *c.problems() or [])
    return not ended, "the groups are %s; whole after 30 s: %s" % ([[n["name"] for n in g["nodes"]] for g in c.status()["map"]["groups"]], ended)


private_namespaces()
main(scenario)
