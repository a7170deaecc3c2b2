#!/usr/bin/env python3
"""Mounting the volume, as status advises, leaves a stray segment in the real archive, and changes then wait for good.

Trigger: as first-leader-founds-bare-mount, but providers go on announcing, and the mount comes after 6 s.
MODE=restore: the cluster is then lost, and reindexed from the archive, which was a sound old backup before the mount.
CONTROL=1: the announces stop 3 s before the mount. With MODE=restore, the cluster is lost without the mount.
Promises O5, C11, O9; journal: "If an unconfirmed log is not in the store, the leader begins again under a new ID."
Cause: the open Writer appends its next number to the real log. That is now the tail, so Resume gives Damage and not ErrNotStarted,
and Gate.advanceFounding chooses no new ID.
"""

from rig import *

RESTORE = os.environ.get("MODE") == "restore"


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    folder = c.path("archive")
    archive = ["--archive", "file://" + folder]
    for process in c.members + c.nodes:
        process.flags += archive
    for m in c.members:
        m.child = spawn(["unshare", "-m", c.program, *m.args(c.credentials, c.catalog())], m.log)
    p = Publisher(c.start().await_healthy(), "p")
    p.publish("a", hashes("a", 5))
    c.admin("archive", "detach")
    leader = c.status()["leader"]
    inside = ["nsenter", "-m", "-t", str(next(m for m in c.members if m.mesh == leader).child.pid)]
    subprocess.run([*inside, "mount", "-t", "tmpfs", "tmpfs", folder], check=True)
    c.spawn("archive", "attach")

    def announce_for(seconds: float) -> None:
        end = time.time() + seconds
        while time.time() < end:
            q = Publisher(c, "q%d" % c.next_port)
            q.add("c", hashes(q.id, 3))
            q.announce()
            time.sleep(0.05)

    announce_for(6)
    time.sleep(3 * CONTROL)
    if not (CONTROL and RESTORE):
        subprocess.run([*inside, "umount", "-l", folder], check=True)
    time.sleep(3 * CONTROL)
    announce_for(1)
    ad = p.add("a", remove=True)
    p.announce()
    done = until(lambda: c.state(ad) == "acknowledged", 5 if RESTORE else 45)
    say("the real log:", sorted(os.listdir(folder + "/log/000000/000")))
    if not RESTORE:
        return not done, "the removal is %s; problems: %s" % (c.state(ad), c.status().get("problems"))
    c.stop(c.procs, signal.SIGKILL)
    r = c.run(
        "catalog", "restore", *archive, "--reindex", "--accept-rollback", "--nodes-stopped", "--dir", c.path("new"), "--credentials", c.credentials, check=False
    )
    return r.returncode != 0, "the restore exits with %d: %s" % (r.returncode, r.stderr)


private_namespaces()
main(test)
