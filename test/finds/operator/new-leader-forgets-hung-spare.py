#!/usr/bin/env python3
"""`credentials retire` succeeds beside a hung spare that lacks the new credentials, if that hung before the members restarted.

Trigger: a spare hangs. The operator rotates the credentials, and restarts all else, which always changes the leader.
CONTROL=1: the spare hangs after those restarts.
Promise O32; security.md: it refuses for "a spare for an hour after it fell silent".
Cause: SilentSpares reads the leader's sessions, which an election drops.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    (spare,) = c.start_spares(1)
    if not CONTROL:
        spare.signal(signal.SIGSTOP)
    c.run("credentials", "rotate", "--credentials", c.credentials, check=False).check_returncode()
    for process in c.procs:
        if process is not spare:
            c.stop([process])
            c.start([process]).await_healthy()
    if CONTROL:
        wait("the spare to report", lambda: len(c.status()["nodes"]) == 4)
        spare.signal(signal.SIGSTOP)
    time.sleep(10)
    code = c.admin("credentials", "retire", check=False).returncode
    return code == 0, "it exits with %d" % code


main(test)
