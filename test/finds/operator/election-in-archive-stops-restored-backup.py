#!/usr/bin/env python3
"""A backup that has every change is restored without --reindex, and no node answers, since the archive has a later election.

Trigger: the manual's quick restore, in a cluster that has an archive. The workers are stopped, a backup is taken, and the members restart once.
No advertisement, command or shard map follows. CONTROL=1 has no archive.
Promise O18. docs/catalog.md: "lookups resume once everything in the backup is visible".
Cause: checkHistory (internal/archive/archiver/log.go) gives an AheadError for any entry that the log lacks, also one that changes no answer.
That now stops lookups.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    for process in [] if CONTROL else c.members + c.nodes:
        process.flags += ["--archive", "file://" + c.path("archive")]
    c.start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("a", 20)
    p.publish("a", content)
    c.stop(c.workers)
    time.sleep(2)
    c.admin("catalog", "backup", c.path("backup"))
    position = c.status()["committed"]
    c.stop(c.members)
    c.start(c.members)
    time.sleep(8)
    if c.status()["committed"] != position:
        raise SetupFailed("something has changed since the backup")
    c.restore(c.path("backup"), "--keep", c.orders(), "--nodes-stopped")
    time.sleep(15)
    got = c.count(content, p, flags=["--timeout", "1s"])
    return got != {"found": 20}, "%s; problems: %s" % (got, c.status().get("problems"))


main(test)
