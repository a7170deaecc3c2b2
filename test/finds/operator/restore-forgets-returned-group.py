#!/usr/bin/env python3
"""A restore from the archive takes back an acknowledgement that a group's return had released.

Trigger: an advertisement waits for a group, which returns while the store is away. The catalog and that group are then lost.
CONTROL=1: the store stays.
Promise (archive.md): a restore has every acknowledged advertisement.
Cause: the record of the group's return took effect before it was archived.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(nodes=9)
    folder = c.path("archive")
    archive = ["--archive", "file://" + folder]
    for process in c.members + c.nodes:
        process.flags += archive
    p = Publisher(c.start().await_healthy(), "p")
    p.publish("a", hashes("a", 20))
    names = {node["name"] for node in c.status()["nodes"] if node["group"] == 1}
    c.stop(group := [node for node in c.nodes if node.name in names])
    wait("an unserved group", lambda: c.status().get("degraded", {}).get("unserved"))
    ad = p.add("b", hashes("b", 50))
    p.announce()
    wait("the other groups to show it", lambda: "found" in c.count(hashes("b", 50), p))
    if not CONTROL:
        os.rename(folder, folder + "-away")
    c.start(group)
    if not until(lambda: c.state(ad) == "acknowledged", 10):
        os.rename(folder + "-away", folder)
        c.await_state(ad, seconds=60)
    c.stop(c.members + group + c.workers, signal.SIGKILL)
    if not os.path.exists(folder):
        os.rename(folder + "-away", folder)
    for member in c.members:
        member.wipe()
    c.run("catalog", "restore", *archive, "--dir", c.members[0].dir, "--credentials", c.credentials, check=False).check_returncode()
    c.start(c.members + c.workers)
    return not until(lambda: c.state(ad) == "acknowledged", 30), "after the restore, the advertisement is %s" % c.state(ad)


main(test)
