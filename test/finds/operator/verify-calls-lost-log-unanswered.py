#!/usr/bin/env python3
"""`archive verify --archive` exits 2 ("may not be mounted") for a readable archive that has lost its whole log.

Trigger: log/ is deleted; keys/, table/ and index/ stay. CONTROL=1: its files are deleted, and the folder stays.
Promise O3: 1 if an object is missing, 2 if it could not ask.
Cause: since 738278b6, archive.go wraps objects.ErrUnmarked as unanswered, though the other subfolders show that the volume is mounted.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    archive = ["--archive", "file://" + c.path("archive")]
    for process in c.members + c.nodes:
        process.flags += archive
    Publisher(c.start().await_healthy(), "p").publish("a", hashes("a", 5))
    c.admin("archive", "verify")
    c.stop(c.procs, signal.SIGKILL)
    shutil.rmtree(c.path("archive/log"))
    if CONTROL:
        os.mkdir(c.path("archive/log"))
    r = c.run("archive", "verify", *archive, "--credentials", c.credentials, check=False)
    return r.returncode != 1, "exit %d: %s" % (r.returncode, r.stderr)


main(test)
