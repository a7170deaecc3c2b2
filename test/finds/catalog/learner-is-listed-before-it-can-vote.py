#!/usr/bin/env python3
"""`catalog add` lists a member that cannot vote, and so takes the catalog's majority away (O19, C9).

Trigger: one member of three is dead, and the operator adds another, which has been running for 7 s. Acknowledgements stop for over 5 s.
MODE=cut: the new member does not reach the live follower, as behind a firewall. The command is not refused, and the catalog has no leader from then on.
MODE=replace: the same with `catalog replace`, which reports success although the new member never votes.
CONTROL=1: no link is cut and, in the default mode, no member is dead.
"""

from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "add")


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    c.publish_cids("content", cids("content", 50))
    leader = c.leader()
    old, follower = (m for m in c.members if m is not leader)
    c.members.append(new := c.add_member())
    if MODE != "add" or not CONTROL:
        old.kill()
    if MODE != "add" and not CONTROL:
        c.cut(new, follower)
    new.start()
    time.sleep(7)
    order = ["replace", old.mesh] if MODE == "replace" else ["add"]
    command = spawn([HUSHDEX, "catalog", *order, new.mesh, "--catalog", c.catalog(), "--credentials", c.credentials], c.root + "/command.log")
    c.children.append(command)
    waits: list[float] = []
    while sum(waits) < 12:
        began, name = time.time(), "later-%d" % len(waits)
        c.publish_cids(name, cids(name, 3), timeout=20, check=False)
        waits.append(time.time() - began)
    say("the new member says:", new.why())
    seen = "the longest wait for an acknowledgement was %.1f s; the command's exit status is %s, and the new member is %sready"
    return max(waits) > (15 if MODE == "cut" else 4) or command.poll() == 0 and not new.ready(), seen % (
        max(waits),
        command.poll(),
        "" if new.ready() else "not ",
    )


main(scenario)
