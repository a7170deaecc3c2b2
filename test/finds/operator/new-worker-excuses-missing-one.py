#!/usr/bin/env python3
"""After a reindex, `catalog open` succeeds without a worker that the backup names, if another worker has joined. Content then reads as "nobody".

Trigger: after the backup a publisher announces for the first time, and later a second worker is added. The cluster is lost, and is restored
with --reindex and --keep. The second worker's machine is back first. The first worker keeps its folder, and starts once `open` has succeeded.
Nobody runs `ingest forget` or --force. CONTROL=1 adds the second worker before the backup, and `open` then refuses.

Promise O15 (docs/catalog.md): `catalog open` refuses until every worker has reported which publishers it has read.

Cause: Roster.Tick (internal/catalog/workers/expected.go) gives a down worker's place to any new one, also while the index is closed.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(workers=2)
    first, second = c.workers
    c.start([p for p in c.procs if CONTROL or p is not second]).await_healthy()
    Publisher(c, "early").publish("a", hashes("early", 20))
    time.sleep(1)
    c.admin("catalog", "backup", c.path("backup"))
    c.stop([second])
    late, content = Publisher(c, "late"), hashes("late", 200)
    late.publish("a", content)
    time.sleep(2)

    c.stop(c.procs, signal.SIGKILL)
    c.procs.remove(first)
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex", "--nodes-stopped")
    c.procs.append(first)
    if not c.open(15):
        return False, "the index stays closed"
    first.start()
    time.sleep(5)
    got = c.await_healthy().count(content, late)
    return "absent" in got, "opened without --force, and Healthy with both workers; of 200 acknowledged hashes: %s" % got


main(test)
