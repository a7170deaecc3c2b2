#!/usr/bin/env python3
"""`restore --until` undoes a confirmed takedown in silence, if the original learned of its loss after the point.

Trigger: a takedown from a second machine, and a reindex without that machine's file. The worker is away, and is forgotten. It returns later,
so lookups stop, and status says "Restore again, from an archive that has them". The operator goes back to before that, with an empty worker.
CONTROL=1: the point is after the worker's return.
Promises O10, O17; catalog.md: "--until inherits a note until its command is restored or its loss is accepted".
Cause: Branch.Separate reads the note from the table at the point. Branch.TakeLater ignores later lostOrder records.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    p, content, backup = Publisher(c, "p"), hashes("a", 5), c.path("backup")
    c.admin("provider", "allow", p.id)
    p.publish("a", content)
    c.admin("catalog", "backup", backup)
    other = shutil.copytree(c.credentials, c.path("other-machine"))
    c.run("content", "deny", *cids_of(content), "--catalog", c.catalog(), "--credentials", other, check=False).check_returncode()
    c.stop(c.procs)
    away = c.workers[0]
    c.workers[0] = c.add("ingest", away.flags)
    c.procs.remove(away)
    first, second = "file://" + c.path("archive"), "file://" + c.path("second")
    for process in c.members + c.nodes:
        process.flags += ["--archive", first]
    c.restore(backup, "--reindex", "--nodes-stopped", "--keep", c.orders())
    wait("the worker to be forgotten", lambda: c.admin("ingest", "forget", away.name, check=False, quiet=True).returncode == 0, 40, 1)
    wait("the opening", c.open, 0)
    c.admin("archive", "snapshot")
    p.publish("b", hashes("b", 1))
    point = c.status()["acknowledged"]
    c.procs.append(away.start())
    wait("the note", lambda: "has undone" in str(c.status().get("problems")))
    time.sleep(12)
    say("the original:", c.count(content, p))
    c.stop(c.procs)
    if CONTROL:
        point = int(c.run("archive", "verify", "--archive", first, "--credentials", c.credentials, check=False).stdout.split("position ")[1].split(",")[0])
    for process in c.procs:
        process.wipe()
        process.flags = [second if flag == first else flag for flag in process.flags]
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
    say(r.stdout, r.stderr)
    if r.returncode:
        return False, "the restore refuses"
    c.start()
    until(lambda: all(node.get("/ready")[0] == 200 for node in c.nodes), 20)
    got = c.count(content, p)
    return "found" in got, "5 CIDs were denied; the new index: %s; problems: %s" % (got, c.status().get("problems"))


main(test)
