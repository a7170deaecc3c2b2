#!/usr/bin/env python3
"""A leader that alone cannot use the archive never hands over while an attach is unconfirmed, so all changes wait.

Trigger: at `archive attach`, the leader's machine has the folder read-only (MODE=ro, default) or unmounted (MODE=bare). The followers are sound.
CONTROL=1: the same fault comes just after the attach.
Promise (archive.md): "A leader that alone cannot write to the archive hands over to another member, after changes have waited for about 8 s."
Cause: Archive.Probe needs the attachment's log, so no follower becomes Writable, and Gate.BetterLeader finds none.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    folder = c.path("archive")
    for process in c.members + c.nodes:
        process.flags += ["--archive", "file://" + folder]
    for m in c.members:
        m.child = spawn(["unshare", "-m", c.program, *m.args(c.credentials, c.catalog())], m.log)
    p = Publisher(c.start().await_healthy(), "p")
    p.publish("a", hashes("a", 5))
    c.admin("archive", "detach")
    if CONTROL:
        c.admin("archive", "attach")
    leader = next(m for m in c.members if m.mesh == c.status()["leader"])
    options = "rw" if os.environ.get("MODE") == "bare" else "ro"
    subprocess.run(["nsenter", "-m", "-t", str(leader.child.pid), "mount", "-t", "tmpfs", "-o", options, "tmpfs", folder], check=True)
    c.spawn("archive", "attach")
    wait("the attach", lambda: c.status()["archive"]["state"] == "attached")
    ad = p.add("a", remove=True)
    p.announce()
    began = time.time()
    done = until(lambda: c.state(ad) == "acknowledged", 60)
    status = c.status()
    return not done, "the removal is %s after %d s; same leader: %s; %s" % (
        c.state(ad),
        time.time() - began,
        status.get("leader") == leader.mesh,
        status.get("problems"),
    )


private_namespaces()
main(test)
