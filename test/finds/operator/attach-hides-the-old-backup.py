#!/usr/bin/env python3
"""From `archive attach` until the table's new copy is whole, no restore can use the archive, although its earlier copy and log are sound.

Trigger: the archive is detached, and attached again at the same URL. The members are lost before the new copy is whole, which takes hours in a large
index. Here a long denylist makes that take a moment. CONTROL=1 loses them just before the attach.

Promises O5, O9, O12 (docs/archive.md): a detached archive is "an old backup", which `--reindex` restores with --keep or --accept-rollback. An old copy
is given up only after a new one was read back.

Cause: ArchiveRestore.Run (internal/tools/admin/archiverestore.go) looks only for copies of the newest segment's attachment.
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
    Publisher(c, "provider").publish("a", hashes("a", 100))
    c.admin("archive", "detach")

    def count(pattern: str) -> int:
        return len(glob.glob(c.path("archive/table/" + pattern)))

    folders = count("*")
    if not CONTROL:
        c.spawn("archive", "attach")
        wait("a new copy to begin", lambda: count("*") > folders, 30, 0.002)
    c.stop(c.procs, signal.SIGKILL)
    if count("*/manifest") > folders:
        raise SetupFailed("the copy was too quick")
    c.members[0].wipe()
    flags = ["--archive", url, "--dir", c.members[0].dir, "--credentials", c.credentials, "--nodes-stopped"]
    r = c.run("catalog", "restore", *flags, "--reindex", "--keep", c.orders(), check=False)
    return r.returncode != 0, "the archive has %d whole copy of the table; --reindex --keep says: %s" % (count("*/manifest"), r.stdout + r.stderr)


main(test)
