#!/usr/bin/env python3
"""An index that went back in time repeats the mistake without `ingest resume`, if it is reindexed while it is paused.

Trigger: `restore --until` undoes a provider's removal. While the operator waits for a corrected chain, the new cluster is lost, and is restored
from its backup with --reindex. CONTROL=1 restores it from its archive, without --reindex.

Promises O10, O14: such an index "ingests nothing until `ingest resume`", and a reindex keeps the policy and every earlier decision.

Cause: Refound (internal/catalog/restore.go) deletes archiving.pausedKey with the rest of the catalog's rows, and the restore does not say so.
"""

from rig import *


def use_archive(c: Cluster, name: str) -> str:
    url = "file://" + c.path(name)
    for p in c.members + c.nodes:
        p.flags = [flag for flag in p.flags if not flag.startswith("--archive=")] + ["--archive=" + url]
    return url


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"])

    def restore(*flags: str) -> None:
        c.stop(c.procs, signal.SIGKILL)
        for process in c.procs:
            process.wipe()
        c.run("catalog", "restore", "--dir", c.members[0].dir, "--credentials", c.credentials, *flags, check=False).check_returncode()
        c.start()
        wait("the content to be back", lambda: c.count(content, p) == {"found": 200}, 90, 1)

    first = use_archive(c, "archive")
    c.start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("a", 200)
    c.admin("archive", "snapshot", quiet=True)
    p.publish("a", content)
    before = c.status()["acknowledged"]
    p.publish("a", remove=True)
    second = use_archive(c, "archive-2")
    restore("--archive", first, "--until", str(before), "--into", second)
    if CONTROL:
        c.admin("archive", "verify", quiet=True)
        restore("--archive", second, "--nodes-stopped")
    else:
        c.admin("catalog", "backup", c.path("backup"))
        use_archive(c, "archive-3")
        try:
            c.restore(c.path("backup"), "--keep", c.orders(), "--reindex", "--nodes-stopped")
        except SetupFailed as refusal:
            if "pause" not in str(refusal):
                raise
            return False, "the restore names the pause"
        if not c.open(15):
            return False, "the index stays closed"
    until(lambda: "absent" in c.count(content, p), 8, 1)
    got = c.count(content, p)
    return "absent" in got, "200 hashes were back, and nobody ran `ingest resume`: %s" % got


main(test)
