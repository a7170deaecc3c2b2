#!/usr/bin/env python3
"""`archive attach` exits with 2, although the attach completes by itself a moment later.

Trigger: the archive was detached while its store was away. The members are restarted with the store back, and it is attached at once.
CONTROL=1: the store was never away.
Promise (its help): the command ends once the archive has a complete copy of the table.
Cause: members that have just started give another catalog 3 s to object, and the command took any trouble of 2 s for final.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    folder = c.path("archive")
    for process in c.members + c.nodes:
        process.flags += ["--archive", "file://" + folder]
    Publisher(c.start().await_healthy(), "p").publish("a", hashes("a", 5))
    if not CONTROL:
        os.rename(folder, folder + "-away")
    c.admin("archive", "detach")
    c.stop(c.members)
    c.start().await_healthy()
    if not CONTROL:
        os.rename(folder + "-away", folder)
    r = c.admin("archive", "attach", check=False)
    wait("a sound archive", lambda: c.admin("archive", "verify", check=False).returncode == 0)
    return r.returncode != 0, "attach exits with %d: %s" % (r.returncode, r.stderr.strip())


main(test)
