#!/usr/bin/env python3
"""A reindex of an index that went back in time fetches the thief's removal again, and a plain `catalog open` succeeds.

Trigger: the manual's example. A thief with the provider's key serves a removal at his own address. The operator restores to before that, while the
original goes on serving, as the manual allows, and takes one more advertisement of the thief's. The worker then moves to the new index with its
folder. The content is back, and status is Healthy. Later that index is reindexed from a fresh backup of its own.
MODE=gone: the thief's server is gone by then. `catalog open` then refuses for ever, and `--force` leaves the honest provider out.
CONTROL=1: the thief's last advertisement comes before the restore, and the original is stopped by then.
Promises O10, O14, B2: after a reindex, answers are as before.
Cause: chainNote.lostBy takes a note of the original, past where the branch stopped reading its log, for a step that the reindex has lost.
"""

from rig import *

GONE = os.environ.get("MODE") == "gone"


def use_archive(c: Cluster, name: str) -> str:
    url = "file://" + c.path(name)
    for process in c.members + c.nodes:
        process.flags = [flag for flag in process.flags if not flag.startswith("--archive=")] + ["--archive=" + url]
    return url


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--poll", "2s"])
    first = use_archive(c, "archive")
    c.start().await_healthy()
    p, thief, content = Publisher(c, "provider"), Publisher(c, "provider"), hashes("a", 200)
    c.admin("provider", "allow", p.id, quiet=True)
    p.publish("a", content)
    c.admin("archive", "snapshot", quiet=True)
    p.publish("b", hashes("b", 5))
    before = c.status()["acknowledged"]
    thief.blocks, thief.head = dict(p.blocks), p.head
    thief.publish("a", remove=True)
    if CONTROL:
        thief.publish("b", remove=True)
        time.sleep(3)
        c.stop(c.procs)
    second = use_archive(c, "archive-2")
    r = c.run(
        "catalog",
        "restore",
        "--archive",
        first,
        "--until",
        str(before),
        "--into",
        second,
        "--dir",
        c.members[0].dir + "-2",
        "--credentials",
        c.credentials,
        check=False,
    )
    if r.returncode:
        raise SetupFailed("restore: " + r.stderr)
    if not CONTROL:
        thief.publish("b", remove=True)
    time.sleep(3)
    c.stop(c.procs)
    for process in c.members + c.nodes:
        process.dir += "-2"
    c.start()
    wait("the content to be back", lambda: c.count(content, p) == {"found": 200}, 90, 1)
    c.admin("ingest", "resume")
    c.admin("provider", "accept-rollback", p.id, check=False)  # The later chain was the thief's.
    time.sleep(6)
    c.await_healthy()
    wait("the content to stay", lambda: c.count(content, p) == {"found": 200}, 0)
    thief.down = GONE
    c.admin("catalog", "backup", c.path("backup"))
    use_archive(c, "archive-3")
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.path("backup"))
    opened = c.open(30)
    if not opened:
        c.admin("catalog", "open", "--force")
    got = c.count(content, p)
    return "absent" in got, "200 hashes were found before the reindex; after `catalog open%s`: %s" % ("" if opened else " --force", got)


main(test)
