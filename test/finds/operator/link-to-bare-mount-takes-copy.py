#!/usr/bin/env python3
"""A copy of the entries goes into a bare mount point that index/ links to, and counts as the archive's.

Trigger: index/ is a link to another volume, which is not mounted during `archive snapshot`. CONTROL=1: it stays mounted.
Promise (archive.md): a bare mount point counts as away.
Cause: objects.folder asked only whether the link leads somewhere.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    for process in c.members + c.nodes:
        process.flags += ["--archive", "file://" + c.path("archive")]
    Publisher(c.start().await_healthy(), "p").publish("a", hashes("a", 20))
    c.admin("archive", "snapshot")
    c.stop(c.procs)
    volume, point = c.path("volume"), c.path("point")
    os.rename(c.path("archive/index"), volume)
    os.mkdir(point)
    os.symlink(point, c.path("archive/index"))
    if CONTROL:
        subprocess.run(["mount", "--bind", volume, point], check=True)
    before = set(os.listdir(volume))
    c.start()
    wait("the nodes", lambda: all(node.get("/ready")[0] == 200 for node in c.nodes))
    if c.admin("archive", "snapshot", check=False).returncode:
        subprocess.run(["mount", "--bind", volume, point], check=True)
        wait("a copy", lambda: c.admin("archive", "snapshot", check=False).returncode == 0, 120)
    new = set(os.listdir(volume)) - before
    return not new, "`archive snapshot` has succeeded, and the volume has gained %s" % sorted(new)


private_namespaces()
main(test)
