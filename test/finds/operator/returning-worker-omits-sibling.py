#!/usr/bin/env python3
"""A worker that missed a forced opening never tells of a removal that an earlier reindex of the same backup had confirmed.

Trigger: a reindex, after which a provider moves and removes a context. Its old server keeps its last head. The catalog is lost again before
the next backup, so the same one is restored. The worker is down, another stands in, the opening is forced, and the worker returns.
MODE=again: the operator then takes a backup and reindexes once more, with both workers up and a plain `open`.
CONTROL=1: there is no first reindex.
Promises O16, B4, and O15 for MODE=again.
Cause: recaller.tell takes the first reindex for a drill, and leaves its notes out. The worker then counts as having told, and dates them.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"]).start().await_healthy()
    old, new, removed, worker = Publisher(c, "p"), Publisher(c, "p"), hashes("removed", 20), c.workers[0]
    flags = ["--reindex", "--nodes-stopped", "--keep", c.orders()]
    old.publish("removed", removed)
    c.admin("catalog", "backup", c.path("backup"))
    if not CONTROL:
        c.restore(c.path("backup"), *flags)
        wait("the first opening", c.open, 0)
    new.blocks, new.head = dict(old.blocks), old.head
    new.publish("removed", remove=True)
    time.sleep(3)
    c.stop(c.procs)
    c.workers.append(c.add("ingest", list(worker.flags)))
    c.procs.remove(worker)
    c.restore(c.path("backup"), *flags[:3], c.path("backup") if os.environ.get("KEEP") == "backup" else c.orders())
    c.procs.append(worker)
    if not c.open(8):
        c.admin("catalog", "open", "--force")
    c.start()
    time.sleep(20)
    if os.environ.get("MODE") == "again":
        c.admin("catalog", "backup", c.path("backup-2"), check=False)
        c.restore(c.path("backup-2"), *flags[:3], c.path("backup-2"))
        if not c.open(20):
            return False, "catalog open refuses"
        time.sleep(5)
    got, problems = c.count(removed, old), c.status().get("problems")
    return "found" in got, "20 removed hashes: %s; problems: %s" % (got, problems)


main(test)
