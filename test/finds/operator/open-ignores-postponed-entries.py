#!/usr/bin/env python3
"""`catalog open` must not succeed without entries that were postponed at the backup, and acknowledged since.

Trigger: under skip-missing, an advertisement's entries are missing at the backup. They come, and are acknowledged. During the reindex they get 503 for a while.
CONTROL=1: they are served throughout the reindex. Promises O14, B1.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"]).start().await_healthy()
    p, late = Publisher(c, "p"), hashes("late", 20)
    c.admin("provider", "skip-missing", p.id)
    p.publish("kept", hashes("kept", 5))
    ad = p.add("late", late)
    p.missing.add(p.entries[ad])
    p.announce()
    c.await_state(ad, "skipped", seconds=60)
    c.admin("catalog", "backup", c.path("backup"))
    p.missing.clear()
    c.await_state(ad, seconds=60)
    answer, failing = p.answer, set() if CONTROL else {p.entries[ad]}
    p.answer = lambda path: (503, b"") if path.rsplit("/", 1)[1] in failing else answer(path)
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    if not c.open(15):
        failing.clear()
        if not c.open(60):
            return True, "the index stays closed, although the entries are served"
    got = c.count(late, p)
    return got != {"found": 20}, "20 acknowledged hashes, when the index had opened without --force: %s" % got


main(test)
