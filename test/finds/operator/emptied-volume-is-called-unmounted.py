#!/usr/bin/env python3
"""A new cluster does not start on an archive that was emptied with `rm -rf ARCHIVE/*`, and says that a mounted volume is not mounted.

Trigger: the archive's subfolder table is a volume. The operator empties the archive for a new cluster, as before a reindex.
Promise: "The place must be empty" (docs/archive.md). The volume is neither new nor replaced, and release 7273c2bc starts.
Cause: the pattern leaves .keep-table, and removes table/.keep. checkVolume (internal/archive/objects/volumes.go) trusts the note,
although the folder is on another device, and volumes.mark skips a volume that has a note.
CONTROL=1 removes hidden files too. MODE=released uses the old program. Needs root and OLD_BIN_7273C2B."""

from rig import *

private_namespaces()


def test() -> tuple[bool, str]:
    c = Cluster()
    archive = ["--archive", "file://" + c.path("archive")]
    c.mount(c.path("archive", "table"), "-t", "tmpfs", "tmpfs")
    c.plan(member_flags=archive, program=os.path.join(os.environ["OLD_BIN_7273C2B"], "hushdex") if os.environ.get("MODE") == "released" else None)
    for node in c.nodes:
        node.flags += archive
    Publisher(c.start().await_healthy(), "first").publish("site", hashes("site", 5))
    c.stop(c.procs)
    for p in c.procs:
        p.wipe()
    sh("sh", "-c", 'cd "$0" && rm -rf ./* ' + (".keep*" if CONTROL else ""), c.path("archive"), check=False)
    healthy = until(c.start().healthy, 20, 1)
    return not healthy, "the new cluster's status names %s" % c.problems()


main(test)
