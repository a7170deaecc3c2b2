#!/usr/bin/env python3
"""A reindex brings back a pause that `ingest resume` had ended, although the file of --keep is newer. No content returns.

Trigger: an index made by --until is backed up, and then resumed. After a later takedown, that backup is restored with --reindex and --keep.
CONTROL=1 takes the backup after the resume.
Promise O14: --keep preserves the commands given since the backup, and the index opens once the chains are back.
Cause: Refound (internal/catalog/restore.go) keeps PausedKey if either the backup or the newer file has it.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    first, second, third = ("file://" + c.path("archive-%d" % i) for i in range(3))

    def archive_to(url: str) -> None:
        for process in c.members + c.nodes:
            process.flags = [flag for flag in process.flags if not flag.startswith("--archive=")] + ["--archive=" + url]

    archive_to(first)
    c.start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("a", 20)
    p.publish("a", content)
    c.admin("archive", "snapshot")
    p.publish("b", hashes("b", 5))
    point = str(c.status()["acknowledged"])
    c.stop(c.procs)
    for process in c.procs:
        process.wipe()
    r = c.run(
        "catalog", "restore", "--archive", first, "--until", point, "--into", second, "--dir", c.members[0].dir, "--credentials", c.credentials, check=False
    )
    if r.returncode:
        raise SetupFailed(r.stderr)
    archive_to(second)
    c.start()
    wait("the content to be back", lambda: c.count(content, p) == {"found": 20})
    commands = [("catalog", "backup", c.path("backup")), ("ingest", "resume")]
    for command in reversed(commands) if CONTROL else commands:
        c.admin(*command)
    c.admin("content", "deny", *cids_of(content[:1]))
    archive_to(third)
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex", "--nodes-stopped")
    return not c.open(20), "problems: %s" % c.status().get("problems")


main(test)
