#!/usr/bin/env python3
"""A node that left its group long ago counts as the third witness of a rolled-back catalog, and lookups say "nobody" for acknowledged content (C4).

Trigger: a node dies and is replaced. Then, as in replaced-nodes-vouch, two more are replaced while down, more is published, and the members are rolled back.
Those two return, and rightly wait for the third. The first node is switched on again, with its old folder and a slow disk, and is given the third's place. Nobody gives `catalog trust`.
CONTROL=1: its folder is empty.
"""

from rig import *

private_namespaces()


def scenario() -> tuple[bool, str]:
    c = Cluster()

    def replace(nodes: list[Process]) -> list[Process]:
        for p in nodes:
            p.stop()
        spares = [c.add_node() for _ in nodes]
        for spare, p in zip(spares, nodes):
            spare.flags = p.flags
            spare.start()
        wait("the replacement", lambda: not {p.name for p in nodes} & {n["name"] for n in c.status()["map"]["groups"][0]["nodes"]} and c.healthy())
        return spares

    c.plan(member_flags=["--replace-after", "5s"], cache=64, patience=90, own_gids=True).start().await_healthy()
    c.publish_cids("old", cids("old", 20))
    stale, former = c.nodes[:2], c.nodes[2]
    replace([former])
    c.publish_cids("older", cids("older", 20))
    for m in c.members:
        m.snapshot(m.dir + "-older")
    replace(stale)
    later = cids("later", 20)
    c.publish_cids("later", later)
    for p in c.procs:
        p.kill()
    for m in c.members:
        m.dir += "-older"
    c.workers[0].wipe()
    for p in c.members + c.workers + stale:
        p.start()
    wait("the wait for the third node", lambda: "missing nodes" in c.status().get("stalled", ""))
    time.sleep(6)
    if CONTROL:
        former.wipe()
    former.start()
    slow = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=700000"]
    c.children.append(subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *slow, "-p", str(former.child.pid)]))
    wait("its new place", lambda: former.name in json.dumps(c.status()["map"]["groups"]))
    time.sleep(2)
    c.children[-1].terminate()
    until(lambda: all(p.ready() for p in stale), 15)
    absent = c.tally(later, via=[*stale, former])[1]
    say("status:", c.problems())
    return absent > 0, "%d of 20 lookups of acknowledged content got an empty answer" % absent


main(scenario)
