#!/usr/bin/env python3
"""`catalog open --force` lists removed content while a worker is down. When that returns, it marks its note as told, and tells nobody.

Trigger: after the backup a provider moves, and there removes a context. Its old server keeps its last head. In the reindex the worker
is down, another stands in, and the operator forces the opening. The first worker then returns with its folder.
MODE=again: the operator then takes a backup and reindexes once more, with both workers up and a plain `open`.
CONTROL=1: the worker returns before the opening.
Promises O16, B4, and O15 for MODE=again. Nobody runs `ingest forget` or `accept-rollback`.
Cause: recaller.start told only a closed index, and keepIngested dated every lost note after 10 s of an open one, told or not.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"]).start().await_healthy()
    old, new, removed, worker = Publisher(c, "p"), Publisher(c, "p"), hashes("removed", 20), c.workers[0]
    old.publish("removed", removed)
    c.admin("catalog", "backup", c.path("backup"))
    new.blocks, new.head = dict(old.blocks), old.head
    new.publish("removed", remove=True)
    time.sleep(3)
    c.stop(c.procs)
    c.workers.append(c.add("ingest", list(worker.flags)))
    c.procs.remove(worker)
    flags = ["--reindex", "--nodes-stopped", "--keep", c.orders()]
    c.restore(c.path("backup"), *flags)
    c.procs.append(worker)
    if CONTROL:
        worker.start()
    if not c.open(8):
        c.admin("catalog", "open", "--force")
    c.start()
    time.sleep(20)
    if os.environ.get("MODE") == "again":
        c.admin("catalog", "backup", c.path("backup-2"))
        c.restore(c.path("backup-2"), *flags)
        if not c.open(20):
            return False, "catalog open refuses"
        time.sleep(5)
    got, problems = c.count(removed, old), c.status().get("problems")
    return "found" in got, "20 removed hashes: %s; problems: %s" % (got, problems)


main(test)
