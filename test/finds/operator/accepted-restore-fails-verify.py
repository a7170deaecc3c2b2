#!/usr/bin/env python3
"""After a restore that the operator has seen through, `archive verify --archive` fails a sound archive, and the next restore is refused.

Trigger: the store has lost its newest objects, with a takedown. The operator restores with --accept-rollback, and repeats the takedown.
MODE=upgrade: under 949f21bb, a takedown fails while the store is away, and an exact restore drops it. Nothing confirmed is lost. The operator
repeats it, and later upgrades. CONTROL=1: nothing is lost, or with MODE=upgrade, this release makes the first restore.
RECOPY=1 then has the table copied again, as happens daily, so that a restore no longer replays the takeover.
Promises O3, O7, O29: verify exits with 0 if the newest state can be restored, and a restore from a whole archive needs no --accept-rollback.
Cause: admin/orders keeps the lost command, and checkNothingLost (internal/tools/admin/knownorders.go) excuses that only by LossAccepted, or for
an Ancestor. lineage.Resume puts the acceptance in the member's table and not in the log, so a replay from the archive's copy lacks it.
A takeover by 949f21bb has no ancestors, so its predecessor is Unknown.
"""

import glob

from rig import *

UPGRADE = os.environ.get("MODE") == "upgrade"


def test() -> tuple[bool, str]:
    c = Cluster().plan(program=os.environ["OLD_BIN_949F21B"] + "/hushdex" if UPGRADE and not CONTROL else None)
    folder = c.path("archive")
    archive = ["--archive", "file://" + folder]
    for process in c.members + c.nodes:
        process.flags += archive
    c.start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("a", 20)
    p.publish("a", content)
    deny = ["content", "deny", *cids_of(content[:1])]

    def restore(*flags: str) -> subprocess.CompletedProcess[str]:
        c.stop(c.procs, signal.SIGKILL)
        for process in c.members + c.nodes:
            process.wipe()
        return c.run("catalog", "restore", *archive, "--dir", c.members[0].dir, "--credentials", c.credentials, "--nodes-stopped", *flags, check=False)

    if UPGRADE:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", folder], check=True)
        c.admin(*deny, "--wait", "1s", check=False)
        c.stop(c.procs, signal.SIGKILL)
        subprocess.run(["umount", folder], check=True)
    else:
        c.stop(c.procs)
        shutil.copytree(folder, folder + "-earlier")
        c.start().await_healthy().admin(*deny)
        c.stop(c.procs)
        if not CONTROL:
            shutil.rmtree(folder)
            os.rename(folder + "-earlier", folder)
    if (first := restore(*([] if UPGRADE else ["--accept-rollback"]))).returncode:
        raise SetupFailed(first.stderr)
    c.start().await_healthy().admin(*deny)
    c.stop(c.procs)
    c.program = HUSHDEX
    c.start().await_healthy()
    if os.environ.get("RECOPY"):
        (part,) = glob.glob(folder + "/table/*/table-*/000000")
        os.rename(part, c.path("part"))
        c.admin("archive", "verify", check=False)
        wait("a new copy of the table", lambda: len(glob.glob(folder + "/table/*/manifest")) > 1)
        os.rename(c.path("part"), part)
        c.await_healthy()
    verify = c.run("archive", "verify", *archive, "--credentials", c.credentials, check=False)
    second = restore()
    seen = "the cluster was Healthy; verify exits with %d, and a restore with %d: %s" % (verify.returncode, second.returncode, second.stderr)
    return bool(verify.returncode or second.returncode), seen.replace(c.root + "/", "")


private_namespaces()
main(test)
