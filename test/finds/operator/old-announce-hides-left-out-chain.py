#!/usr/bin/env python3
"""An index that went back in time turns Healthy at a repeat of an old announce, and still lacks the moved provider's additions and removals.

Trigger: after the point, a provider moves, and there removes a context and adds one. Its old server keeps its last head. The operator goes back
and resumes, and status names the provider. The old server then announces its old head at its old address, as it does at each start.
CONTROL=1: no such announce.
Promises B4, O10, O27; archive.md: until the later changes are back, status lists each such publisher as a problem.
Cause: Announce.take calls endLeftOut for any announce, which nobody signs, before anything is read and whatever its address and head.
"""

from rig import *


def use_archive(c: Cluster, name: str) -> str:
    url = "file://" + c.path(name)
    for process in c.members + c.nodes:
        process.flags = [flag for flag in process.flags if not flag.startswith("--archive=")] + ["--archive=" + url]
    return url


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--poll", "2s"])
    first = use_archive(c, "archive")
    c.start().await_healthy()
    old, new, removed, added = Publisher(c, "p"), Publisher(c, "p"), hashes("removed", 20), hashes("added", 20)
    c.admin("provider", "allow", old.id, quiet=True)
    old.publish("removed", removed)
    c.admin("archive", "snapshot", quiet=True)
    old.publish("other", hashes("other", 5))
    point = c.status()["acknowledged"]
    new.blocks, new.head = dict(old.blocks), old.head
    new.add("removed", remove=True)
    new.publish("added", added)
    c.stop(c.procs)
    second = use_archive(c, "archive-2")
    for process in c.members + c.nodes:
        process.dir += "-2"
    r = c.run(
        "catalog",
        "restore",
        "--archive",
        first,
        "--until",
        str(point),
        "--into",
        second,
        "--dir",
        c.members[0].dir,
        "--credentials",
        c.credentials,
        check=False,
    )
    if r.returncode:
        raise SetupFailed("restore: " + r.stderr)
    c.start()
    wait("answers", lambda: c.count(removed, old) == {"found": 20}, 90, 1)
    c.admin("ingest", "resume")
    say("problems:", c.status().get("problems"))
    if not CONTROL:
        say("the old server announces:", old.announce())
    until(lambda: not c.status().get("problems"), 15, 1)
    time.sleep(8)
    problems, gone, came = c.status().get("problems"), c.count(removed, old), c.count(added, old)
    return not problems and ("found" in gone or "absent" in came), "removed: %s; added: %s; problems: %s" % (gone, came, problems)


main(test)
