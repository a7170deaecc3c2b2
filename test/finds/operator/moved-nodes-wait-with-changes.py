#!/usr/bin/env python3
"""Lookups fail for as long as changes wait, if nodes come back at new addresses, although every node is up, complete and ready (O5, O31, C9).

Trigger: the archive is away. The nodes get a rolling restart, one at a time, each with its folder and at a new address, as pods do.
The next is stopped only once /ready succeeds. MODE=outlast: no archive, and --outlast 15m, as the manual suggests. All nodes lose power, and
their volumes are started on other machines.
CONTROL=1: the same, at the old addresses (MODE=outlast: at the new ones, with `catalog ended --all`).

Promise: while the archive is away, "lookups go on". In the outlast period, "All changes wait ... Lookups do not wait" (docs/catalog.md).

Cause: a new address is a new shard map (movedNodes, catalog/reshape), which only a round makes visible. Fronts and nodes forward by the
visible map (Replica.Map), and so only to the dead addresses. Replica.Ready does not notice.
"""

from rig import *

OUTLAST = os.environ.get("MODE") == "outlast"


def test() -> tuple[bool, str]:
    c = Cluster().plan(nodes=6, fronts=1, member_flags=["--outlast", "15m"] * OUTLAST)
    if not OUTLAST:
        os.mkdir(c.path("archive"))
        for p in c.members + c.nodes:
            p.flags += ["--archive", "file://" + c.path("archive")]
    c.start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("content", 2000)
    p.publish("content", content)
    content = content[:40]
    wait("right answers", lambda: c.count(content, p, via=c.fronts) == {"found": 40}, 20)
    time.sleep(3)
    if OUTLAST:
        c.stop(c.nodes, signal.SIGKILL)
        for n in c.nodes:  # A copy stands for the volume on another machine.
            n.dir = shutil.copytree(n.dir, n.dir + "-moved")
            n.listen_at(c.take_port(2))
            n.start()
        wait("ready nodes", lambda: all(n.get("/ready")[0] == 200 for n in c.nodes), 30)
        if CONTROL:
            time.sleep(4)
            c.admin("catalog", "ended", "--all")
    else:
        os.rename(c.path("archive"), c.path("archive-away"))
        for n in c.nodes:
            c.stop([n])
            if not CONTROL:
                n.listen_at(c.take_port(2))
            n.start()
            if not until(lambda: n.get("/ready")[0] == 200, 30):
                say(n.name, "is not ready, so the rolling restart stops:", n.get("/ready")[1])
                break
            time.sleep(1)
    whole = until(lambda: c.count(content, p, via=c.fronts) == {"found": 40}, 45, 1)
    say([n.get("/ready") for n in c.nodes + c.fronts], c.status().get("problems"))
    return not whole, "at the front: %s; at the nodes' own URLs: %s" % (c.count(content, p, via=c.fronts), c.count(content, p, via=c.nodes))


private_namespaces()
main(test)
