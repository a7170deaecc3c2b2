#!/usr/bin/env python3
"""An archive that is marked as detached vouches for a stale catalog, so acknowledged removals are undone and additions are lost.

Trigger: one of three machines (a member and a node) is down. The operator detaches the archive, which gets its mark. A removal and an addition are
acknowledged. The other two machines, one of which has the worker, then lose their disks. The cluster is started from the survivor.
Nobody gives `catalog trust`. CONTROL=1 does not detach. MODE=none has no archive at all, and holds.
Promises C3, O5. docs/catalog.md: if most nodes have lost their disks too, "no node answers then until you confirm it with `hushdex catalog trust`".
Cause: the survivor's log lacks the detach. Archive.Resume accepts a tail that is marked as detached, openLog (or errParted) sets Compared, and
Gate.Vouches then makes the refilled nodes witnesses. That mark shows that the log lacks a detach, and so perhaps any number of changes.
"""

from rig import *

ARCHIVED = os.environ.get("MODE") != "none"


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    for process in c.members + c.nodes if ARCHIVED else []:
        process.flags += ["--archive", "file://" + c.path("archive")]
    c.start().await_healthy()
    p, removed, added = Publisher(c, "provider"), hashes("a", 20), hashes("b", 20)
    p.publish("a", removed)
    time.sleep(2)
    c.stop([c.members[0], c.nodes[0]])
    if ARCHIVED and not CONTROL:
        c.admin("archive", "detach")
        c.admin("archive", "detach")  # It waits again for the mark.
    p.publish("a", remove=True)
    p.publish("b", added)
    lost = c.members[1:] + c.nodes[1:] + c.workers
    c.stop(lost, signal.SIGKILL)
    for process in lost:
        process.wipe()
    c.start()
    until(lambda: "found" in c.count(removed, p, flags=["--timeout", "1s"]), 25, 1)
    old, new = (c.count(content, p, flags=["--timeout", "1s"]) for content in (removed, added))
    return "found" in old or "absent" in new, "removed: %s; added: %s; problems: %s" % (old, new, c.status().get("problems"))


main(test)
