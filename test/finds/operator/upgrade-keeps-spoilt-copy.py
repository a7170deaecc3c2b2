#!/usr/bin/env python3
"""A copy of the entries that lacks a piece stays the only one after an upgrade.

Trigger: release 949f21bb leaves an archive as in unmounted-archive-spoils-copy. The cluster is upgraded, and nobody runs `archive verify`.
Later everything is lost, and is restored. CONTROL=1 leaves the archive sound, so the restore reads what that release wrote.
Promise O1 (docs/archive.md): a restore has every acknowledged advertisement.
Cause: a leader read only the newest manifest."""

import glob
import shutil

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(member_flags=["--archive-history", "0"])
    url = "file://" + c.path("archive")
    for process in c.members + c.nodes:
        process.flags = [*process.flags, "--archive", url]
    new, c.program = c.program, os.environ["OLD_BIN_949F21B"] + "/hushdex"
    c.start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("a", 200)
    for i in range(5):
        p.publish("c%d" % i, content[i::5])
    for _ in range(2):  # Each makes the leader copy its table, so that the first segments expire.
        shutil.rmtree(c.path("archive/keys"))
        c.admin("archive", "verify", check=False, quiet=True)
        c.await_healthy()
    c.admin("archive", "snapshot")
    wait("expiry", lambda: not os.path.exists(c.path("archive/log/000000/000/001")))
    for piece in [] if CONTROL else glob.glob(c.path("archive/index/*/slots-*")):
        shutil.rmtree(piece)
    c.stop(c.procs)
    c.program = new
    c.start()
    time.sleep(5)
    c.await_healthy()

    p.down = True
    c.stop(c.procs, signal.SIGKILL)
    for process in c.procs:
        process.wipe()
    c.run("catalog", "restore", "--archive", url, "--dir", c.members[0].dir, "--credentials", c.credentials, "--nodes-stopped", check=False).check_returncode()
    c.start()
    return not until(lambda: c.count(content, p) == {"found": 200}, 30, 1), "after the restore: %s" % c.count(content, p)


main(test)
