#!/usr/bin/env python3
"""An archive folder whose index/ is a symbolic link works under 949f21bb, and cannot be restored by this release.

Trigger: index/, the large part, was moved to another volume and linked. CONTROL=1 leaves it in place.
Promises O12, O29: later releases read every archive.
Cause: objects.folder now works through os.Root, which refuses a link that leaves the folder.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(program=os.environ["OLD_BIN_949F21B"] + "/hushdex")
    archive = ["--archive", "file://" + c.path("archive")]
    for process in c.members + c.nodes:
        process.flags += archive
    c.start().await_healthy()
    Publisher(c, "provider").publish("a", hashes("a", 20))
    c.admin("archive", "snapshot")
    c.stop(c.procs)
    if not CONTROL:
        os.rename(c.path("archive/index"), c.path("volume"))
        os.symlink(c.path("volume"), c.path("archive/index"))
    c.start().await_healthy().admin("archive", "verify")
    c.stop(c.procs)
    c.program = HUSHDEX
    r = c.run("catalog", "restore", *archive, "--dir", c.path("restored"), "--credentials", c.credentials, "--nodes-stopped", check=False)
    return r.returncode != 0, "949f21bb verifies the archive; a restore exits with %d: %s" % (r.returncode, r.stderr)


main(test)
