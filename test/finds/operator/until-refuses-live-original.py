#!/usr/bin/env python3
"""`restore --until` refuses a sound archive, and asks for --accept-rollback, if a command is given to the running original meanwhile.

Trigger: takedowns, from the same machine, while the restore reads a slow store. CONTROL=1 gives none meanwhile.
Promise O10: the original can go on serving.
Cause: branching.readLater fixed the archive's end, read the log up to there, and only then read admin/orders, which was newer by then.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    archive = ["--archive", "file://" + c.path("archive")]
    for process in c.members + c.nodes:
        process.flags += archive
    p = Publisher(c.start().await_healthy(), "p")
    p.publish("a", hashes("a", 5))
    c.admin("archive", "verify")
    p.publish("b", hashes("b", 5))
    branch = [*archive, "--until", str(c.status()["acknowledged"]), "--into", "file://" + c.path("second")]
    slowly = ["strace", "-f", "-o", os.devnull, "-P", c.path("archive"), "-e", "inject=openat:delay_enter=150ms"]
    restore = spawn([*slowly, c.program, "catalog", "restore", *branch, "--dir", c.path("drill"), "--credentials", c.credentials], c.path("restore.log"))
    c.children.append(restore)
    while not CONTROL and restore.poll() is None:
        c.admin("content", "deny", *cids_of(hashes(str(time.time()), 1)), quiet=True)
    return restore.wait() != 0, "the restore exits with %d: %s" % (restore.returncode, open(c.path("restore.log")).read()[:200].replace("\n", " "))


main(test)
