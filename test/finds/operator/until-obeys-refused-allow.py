#!/usr/bin/env python3
"""`restore --until` takes an `allow` that the index had refused for one that took effect, and so undoes a confirmed takedown.

Trigger: a takedown, and later an `allow` that fails, since it is given while an upgrade waits for a member.
The original goes on denying. An index made by --until, from before the takedown, serves the content.
CONTROL=1 leaves the failed commands out.
Promise O10: later denials are kept unless they were undone.
Cause: branching.takeLater read commands from the log, and not their outcomes.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(members=5, program=os.environ["OLD_BIN_949F21B"] + "/hushdex")
    first, second = "file://" + c.path("archive"), "file://" + c.path("second")
    for process in c.members + c.nodes:
        process.flags += ["--archive", first]
    p, q, a, b = Publisher(c.start().await_healthy(), "p"), Publisher(c, "q"), hashes("a", 5), hashes("b", 5)
    c.admin("archive", "snapshot")  # so that the archive begins before the point
    p.publish("a", a)
    q.publish("b", b)
    point = c.status()["acknowledged"]
    c.admin("content", "deny", *cids_of(a))
    c.admin("provider", "deny", q.id)
    c.stop(c.procs)
    c.program = HUSHDEX
    c.start([process for process in c.procs if process is not c.members[4]])
    wait("a leader", lambda: c.status().get("leader"))
    for order in () if CONTROL else (["content", "allow", *cids_of(a)], ["provider", "allow", q.id]):
        if c.admin(*order, check=False).returncode == 0:
            raise SetupFailed("the command should be refused")
    c.start().await_healthy()
    # Status has saved a position that the archive may lack so far, and the restore would refuse. An acknowledgement waits for the archive.
    Publisher(c, "last").publish("c", hashes("c", 1))
    original = c.count(a, p), c.count(b, q)
    c.stop(c.procs)
    for process in c.procs:
        process.wipe()
        process.flags = [second if flag == first else flag for flag in process.flags]
    branch = ["--archive", first, "--until", str(point), "--into", second]
    restored = c.run("catalog", "restore", *branch, "--dir", c.members[0].dir, "--credentials", c.credentials, check=False)
    if restored.returncode:
        raise SetupFailed("the restore: " + restored.stdout + restored.stderr)
    c.start()
    wait("the nodes", lambda: all(node.get("/ready")[0] == 200 for node in c.nodes))
    got = c.count(a, p), c.count(b, q)
    return got != original, "the denied content and provider are %s in the original, and %s in the new index" % (original, got)


main(test)
