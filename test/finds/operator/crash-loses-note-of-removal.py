#!/usr/bin/env python3
"""A plain `catalog open` lists content whose removal was acknowledged just before the worker crashed.

Trigger: after the backup a provider removes a context. The worker is killed at the acknowledgement, and keeps its folder.
In the reindex the provider's server gives the head from before the removal.
CONTROL=1: the worker is killed 3 s later.
Promises B4, O15, O16: no content that a provider may have removed is shown, unless `provider accept-rollback`.
Cause: heads reached the worker's file in the background, once a second.
"""

from pathlib import Path

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"]).start().await_healthy()
    p, removed = Publisher(c, "p"), hashes("removed", 20)
    p.publish("removed", removed)
    c.admin("catalog", "backup", c.path("backup"))
    added, before = p.publish("added", hashes("added", 5)), p.head
    wait("a save of the notes", lambda: added in next(Path(c.workers[0].dir).glob("publishers-" + "?" * 16)).read_text(), 10, 0.01)
    p.publish("removed", remove=True)
    time.sleep(3 if CONTROL else 0)
    c.stop(c.procs, signal.SIGKILL)
    p.served_head = before
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    if not c.open(12):
        p.served_head = None
        wait("the opening at the true head", c.open, 0)
    got = c.count(removed, p)
    return "found" in got, "20 removed hashes, after a plain `catalog open`: %s" % got


main(test)
