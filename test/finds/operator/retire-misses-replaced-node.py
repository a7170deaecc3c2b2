#!/usr/bin/env python3
"""`credentials retire` overlooks a node that was replaced while it hung, and the node goes on trusting the stolen credentials.

Trigger: a node is paused, and `group replace` gives its place to a spare. The credentials are then replaced as the manual says, on every process
that status names. The node wakes afterwards.
Promise: `retire` "refuses while any process lacks the new credentials or is down", and "status names the processes that still trust" the old ones
(docs/security.md).
Cause: spares.Roster.Tick (internal/catalog/spares/spares.go) lists only nodes that report as spares. One that is silent from before it leaves
the shard map is on no list, so `unheard` (cmd/hushdex/credentials.go) lacks it.
CONTROL=1 pauses the node only after it has become a spare."""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    c.start_spares(1)
    hung = c["node-1"]
    others = [p for p in c.procs if p is not hung]

    def restart_others() -> None:
        for p in others:
            c.stop([p])
            wait("a restart", p.start().ready)

    if not CONTROL:
        hung.signal(signal.SIGSTOP)
        time.sleep(5)
    c.admin("group", "replace", hung.name, "--wait")
    time.sleep(5)
    hung.signal(signal.SIGSTOP)
    c.admin("credentials", "rotate")
    restart_others()
    time.sleep(4)
    retire = c.admin("credentials", "retire", check=False)
    if retire.returncode:
        return hung.name not in retire.text, "retire refuses: " + retire.text
    restart_others()
    hung.signal(signal.SIGCONT)
    time.sleep(8)
    status = c.admin("status", check=False, quiet=True)
    seen = "retire exits with 0; status then exits with %d, and names the node %d times; the node runs with the old credentials: %s"
    return hung.running() and hung.name not in status.stdout, seen % (status.returncode, status.stdout.count(hung.name), hung.why())


main(test)
