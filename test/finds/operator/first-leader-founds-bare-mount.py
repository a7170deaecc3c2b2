#!/usr/bin/env python3
"""The leader at an attach founds the archive in a bare mount point, and acknowledges changes that the real archive never gets.

Trigger: the archive is a shared folder, which is not mounted on the leader's machine when `archive attach` is given. It is mounted later.
MODE=stop: that member is stopped instead. CONTROL=1: a follower lacks the mount.
Promise (archive.md): no change becomes visible until it is archived.
Cause: the leader alone decided that the log was started.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    folder = c.path("archive")
    archive = ["--archive", "file://" + folder]
    for process in c.members + c.nodes:
        process.flags += archive
    for m in c.members:  # Each has its own mounts, as on a machine of its own.
        m.child = spawn(["unshare", "-m", c.program, *m.args(c.credentials, c.catalog())], m.log)
    p = Publisher(c.start().await_healthy(), "p")
    p.publish("a", hashes("a", 5))
    c.admin("archive", "detach")
    leader = c.status()["leader"]
    bare = next(m for m in c.members if (m.mesh == leader) != CONTROL)
    inside = ["nsenter", "-m", "-t", str(bare.child.pid)]
    subprocess.run([*inside, "mount", "-t", "tmpfs", "tmpfs", folder], check=True)
    c.spawn("archive", "attach")
    wait("the attach", lambda: c.status()["archive"]["state"] == "attached")
    ad = p.add("a", remove=True)
    p.announce()
    if not until(lambda: c.state(ad) == "acknowledged", 10):
        say(c.status().get("problems"))
    if os.environ.get("MODE") == "stop":
        c.stop([bare])
    else:
        subprocess.run([*inside, "umount", "-l", folder], check=True)
    c.await_state(ad, seconds=60)
    acknowledged = c.status()["acknowledged"]
    verify = ["archive", "verify", *archive, "--credentials", c.credentials]
    said = until(lambda: c.run(*verify, check=False).stdout, 15) or ""
    restorable = int(said.split("position ")[1].split(",")[0]) if said else 0
    return restorable < acknowledged, "position %d is acknowledged, and the archive restores up to %d" % (acknowledged, restorable)


private_namespaces()
main(test)
