#!/usr/bin/env python3
"""`credentials retire` overlooks a hung front whose place a new one has taken, and the front goes on trusting the stolen credentials.

Trigger: a front is paused, and another is started. The credentials are then replaced as the manual says, on every process
that status names. The front wakes afterwards.
Promise: `retire` "refuses while any process lacks the new credentials or is down" (docs/security.md). Only one "whose successor
started after it had stopped" need not be forgotten (docs/operations.md).
Cause: Expected.update (internal/catalog/fronts/expected.go) drops a front that is only silent, so `unheard` (cmd/hushdex/credentials.go)
lacks it. A replaced node is awaited for an hour, and a replaced worker while its URL hangs.
CONTROL=1 starts the other front before the pause."""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(fronts=1).start().await_healthy().await_ready()
    hung = c["front-1"]
    time.sleep(4)
    if not CONTROL:
        hung.signal(signal.SIGSTOP)
        time.sleep(5)
    wait("the other front", c.add("front", hung.flags).start().ready)
    time.sleep(4)
    hung.signal(signal.SIGSTOP)

    def restart_others() -> None:
        for p in c.procs:
            if p is not hung:
                c.stop([p])
                wait("a restart", p.start().ready)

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
    seen = "retire exits with 0; status then exits with %d, and names %s %d times; it runs with the old credentials: %s"
    return hung.running() and hung.name not in status.stdout, seen % (status.returncode, hung.name, status.stdout.count(hung.name), hung.why())


main(test)
