#!/usr/bin/env python3
"""After a reindex of an index that went back in time, `catalog open` waits for ever for a publisher that this index never had.

Trigger: the original goes on serving after `restore --until`, as the manual allows, and a new provider publishes there. The worker then moves to
the new index with its folder. That index is Healthy, and is later reindexed from a fresh backup of its own. All publishers are up.
CONTROL=1: the provider publishes before the restore.
Promises O14, O15: a reindex opens once all that the index had is back.
Cause: since 41cb8f45 the worker recalls no note of the original, but still lists the publisher in Roster.Ingested, so unknownPublishers names it.
"""

from rig import *


def use_archive(c: Cluster, name: str) -> str:
    url = "file://" + c.path(name)
    for process in c.members + c.nodes:
        process.flags = [flag for flag in process.flags if not flag.startswith("--archive=")] + ["--archive=" + url]
    return url


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"])
    first = use_archive(c, "archive")
    p, late, content = Publisher(c.start().await_healthy(), "p"), Publisher(c, "late"), hashes("a", 20)
    p.publish("a", content)
    c.admin("archive", "snapshot", quiet=True)
    p.publish("b", hashes("b", 5))
    point = c.status()["acknowledged"]
    if CONTROL:
        late.publish("late", hashes("late", 5))
    second = use_archive(c, "archive-2")
    c.run(
        "catalog",
        "restore",
        "--archive",
        first,
        "--until",
        str(point),
        "--into",
        second,
        "--dir",
        c.members[0].dir + "-2",
        "--credentials",
        c.credentials,
        check=False,
    ).check_returncode()
    if not CONTROL:
        late.publish("late", hashes("late", 5))
    time.sleep(3)
    c.stop(c.procs)
    for process in c.members + c.nodes:
        process.dir += "-2"
    c.start()
    wait("answers", lambda: c.count(content, p) == {"found": 20}, 90, 1)
    c.admin("ingest", "resume")
    c.await_healthy().admin("catalog", "backup", c.path("backup"))
    use_archive(c, "archive-3")
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.path("backup"))
    opened = c.open(20)
    return not opened, "`catalog open` " + ("succeeds" if opened else "refuses: " + c.admin("catalog", "open", check=False, quiet=True).stderr)


main(test)
