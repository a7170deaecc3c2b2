#!/usr/bin/env python3
"""If the leader restarts while it mends what `archive verify` has found, the repair is forgotten. Status is Healthy, and no restore works.

Trigger: a segment of the archived log is damaged. `archive verify` names it, and the leader begins the new copies that make it unneeded. It is
restarted before the table's copy is whole, which takes hours in a large index. Here a long denylist makes that take a moment.
Later the members' disks are lost. CONTROL=1 restarts the leader after the copy.

Promises O1, O3, O27 (docs/archive.md): after damage "the table or the entries are copied again", and "any trouble is listed as a problem".

Cause: tableState.wanted (internal/archive/archiver/table.go) and indexCopier.damage are only in the leader's memory. The next leader's reviewTable
reads just the manifest and the copy's first segment, and takes no hint from the unfinished folder. Nothing mends it until the daily copy.
"""

import glob

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    url = "file://" + c.path("archive")
    for process in c.members + c.nodes:
        process.flags += ["--archive", url]
    c.start().await_healthy()
    c.admin("content", "deny", stdin="\n".join(cids_of(hashes("denylist", 150000))))
    p = Publisher(c, "provider")
    for i in range(5):
        p.publish("c%d" % i, hashes("c%d" % i, 20))
    os.truncate(sorted(glob.glob(c.path("archive/log/*/*/???")))[-3], 50)

    def count(pattern: str) -> int:
        return len(glob.glob(c.path("archive/table/" + pattern)))

    leader, folders = next(m for m in c.members if m.mesh == c.status()["leader"]), count("*")
    verify = c.spawn("archive", "verify")
    wait("a new copy to begin", lambda: count("*") > folders, 30, 0.002)
    if verify.wait() != 1:
        raise SetupFailed("verify found no damage")
    if CONTROL:
        wait("the copy", lambda: count("*/manifest") > folders)
        c.await_healthy()
    c.stop([leader], signal.SIGKILL)
    if not CONTROL and count("*/manifest") > folders:
        raise SetupFailed("the copy was too quick")
    leader.start()
    content = hashes("later", 200)
    p.publish("later", content)
    time.sleep(int(os.environ.get("WAIT", "10")))
    if problems := c.status().get("problems"):
        return False, "status says: %s" % problems

    c.stop(c.procs, signal.SIGKILL)
    c.members[0].wipe()
    r = c.run("catalog", "restore", "--archive", url, "--dir", c.members[0].dir, "--credentials", c.credentials, "--nodes-stopped", check=False)
    return r.returncode != 0, "Healthy, and acknowledging; the restore: " + r.stdout + r.stderr


main(test)
