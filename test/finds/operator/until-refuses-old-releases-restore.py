#!/usr/bin/env python3
"""`restore --until` still refuses the sound archive of a catalog that 949f21bb restored, although `archive verify` now passes it.

Trigger: under 949f21bb a takedown fails while the store is away, and an exact restore drops it. The operator repeats it, and upgrades.
Nothing confirmed is lost. He then goes back to a point after that restore, as for a drill.
CONTROL=1: this release makes the first restore.
Promises O3, O10, O29.
Cause: branching.readLater takes its tail without Segment.Inherit, so it has no ancestors. A table that was copied before the restore has no lastRestore.head.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(program=None if CONTROL else os.environ["OLD_BIN_949F21B"] + "/hushdex")
    folder = c.path("archive")
    archive = ["--archive", "file://" + folder]
    for process in c.members + c.nodes:
        process.flags += archive
    p, content = Publisher(c.start().await_healthy(), "p"), hashes("a", 20)
    p.publish("a", content)
    c.admin("archive", "snapshot")
    deny, restore = ["content", "deny", *cids_of(content[:1])], ["catalog", "restore", *archive, "--credentials", c.credentials]
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", folder], check=True)
    c.admin(*deny, "--wait", "1s", check=False)
    c.stop(c.procs, signal.SIGKILL)
    subprocess.run(["umount", folder], check=True)
    for process in c.members + c.nodes:
        process.wipe()
    c.run(*restore, "--dir", c.members[0].dir, "--nodes-stopped", check=False).check_returncode()
    c.start().await_healthy().admin(*deny)
    c.stop(c.procs)
    c.program = HUSHDEX
    c.start().await_healthy()
    p.publish("b", hashes("b", 5))
    point = c.status()["acknowledged"]
    p.publish("b", remove=True)
    verify = c.run("archive", "verify", *archive, "--credentials", c.credentials, check=False)
    r = c.run(*restore, "--until", str(point), "--into", "file://" + c.path("second"), "--dir", c.path("drill"), check=False)
    return r.returncode != 0, "verify exits with %d, and --until with %d: %s" % (verify.returncode, r.returncode, r.stderr.replace(c.root + "/", ""))


private_namespaces()
main(test)
