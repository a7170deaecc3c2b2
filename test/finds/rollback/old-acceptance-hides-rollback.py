#!/usr/bin/env python3
"""One `--accept-rollback` turns the workers' notes off for good, so a later rollback silently undoes later takedowns.

Trigger: the index was once restored with --accept-rollback. Later a takedown is confirmed, and then the members' and nodes' disks go back to a
snapshot from between the two. The worker keeps running, with its note of the takedown. CONTROL=1 gives the earlier restore --keep.
Promise O17, and docs/catalog.md: if a worker has a note of a command that the catalog lacks, "as it is after a rollback, lookups stop".
Cause: reviewNotes and OpenedWithoutOne (internal/catalog/lineage/orders.go) test state.accepted, which only another restore clears. It also
covers notes that were made after the acceptance. The worker's note is then dropped.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("a", 20)
    p.publish("a", content)
    c.admin("catalog", "backup", c.path("backup"))
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", *(["--keep", c.orders()] if CONTROL else ["--accept-rollback"]))
    if not c.open():
        raise SetupFailed("the index does not open")
    rolled_back = c.members + c.nodes
    c.await_healthy().stop(rolled_back)
    for process in rolled_back:
        shutil.copytree(process.dir, process.dir + "-snapshot")
    c.start().await_healthy()
    c.admin("content", "deny", *cids_of(content), quiet=True)
    c.stop(rolled_back)
    for process in rolled_back:
        process.dir += "-snapshot"
    c.start()
    time.sleep(15)
    got = c.count(content, p, flags=["--timeout", "1s"])
    return "found" in got, "20 CIDs that were taken down, after the rollback: %s; problems: %s" % (got, c.status().get("problems"))


main(test)
