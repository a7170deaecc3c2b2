#!/usr/bin/env python3
"""If 949f21bb had attached an archive that it could not yet write to, the upgraded cluster never starts that log, and all changes wait.

Trigger: the members get --archive, whose store refuses writes. The cluster is upgraded, and the store is mended.
CONTROL=1: the store is mended before the upgrade.
Promises O2, O5, O29, C11: changes go on once the store is back.
Cause: an attachment of 949f21bb has no Unwritten flag, so Gate.start takes its log for started, and the empty store for the wrong one.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(program=os.environ["OLD_BIN_949F21B"] + "/hushdex").start().await_healthy()
    p, folder = Publisher(c, "p"), c.path("archive")
    p.publish("a", hashes("a", 5))
    os.mkdir(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", folder], check=True)
    c.stop(c.procs)
    for process in c.members + c.nodes:
        process.flags += ["--archive", "file://" + folder]
    c.start()
    wait("the attachment", lambda: any("attaching the archive" in open(m.log).read() for m in c.members), 20)
    time.sleep(2)
    c.stop(c.procs)
    subprocess.run(["umount", folder], check=True)
    if CONTROL:
        c.start()
        p.publish("control", hashes("control", 5))
        c.stop(c.procs)
    c.program = HUSHDEX
    c.start()
    ad = p.add("b", hashes("b", 5))
    wait("an announce to be taken", lambda: p.announce()[0] == 204)
    done = until(lambda: c.state(ad) == "acknowledged", 25)
    return not done, "the advertisement is %s; problems: %s" % (c.state(ad), c.status().get("problems"))


private_namespaces()
main(test)
