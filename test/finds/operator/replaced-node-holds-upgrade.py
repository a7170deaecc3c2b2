#!/usr/bin/env python3
"""A dead node that is replaced during an upgrade comes back as a missing spare at the next election, and holds the rise for good.

Trigger: the members run the new program, a node dies, and a spare takes its place. The catalog then elects another leader before the rise.
Promise: "You need not forget a node that was drained or replaced", which is awaited for an hour at most (docs/operations.md).
Cause: spares.Roster.Tick lists a node that has left its group, but listWithout logs that it is retired only from version 8 on.
The next leader takes it for an ordinary spare, which never expires.
CONTROL=1 has no election. MODE=released keeps the old program throughout. Needs OLD_BIN_7273C2B."""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(program=os.path.join(os.environ["OLD_BIN_7273C2B"], "hushdex")).start().await_healthy()
    c.start_spares(1)
    dead = c["node-1"]

    def restart(procs: list[Process]) -> None:
        for p in procs:
            c.stop([p])
            wait("a restart", p.start().ready)

    if os.environ.get("MODE") != "released":
        c.program = HUSHDEX
    restart(c.members)
    c.await_healthy()
    dead.kill()
    c.admin("group", "replace", dead.name, "--wait")
    time.sleep(2)
    if not CONTROL:
        restart([c.leader()])
    restart([p for p in c.nodes + c.workers if p is not dead])
    time.sleep(6)
    status = c.status()
    say(status.get("problems"), status.get("notices"))
    down = status.get("spares_down") or []
    return dead.name in down, "the cluster version is %s, and these spares are expected for good: %s" % (status.get("rules"), down)


main(test)
