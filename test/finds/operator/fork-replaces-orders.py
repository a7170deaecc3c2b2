#!/usr/bin/env python3
"""A drill WITHOUT --reindex still replaces production's admin/orders, and the real restore then serves what was taken down.

Such a restore keeps the cluster's ID, and files are compared by position alone. Once the drill has ingested past the position of production's
last order, its `catalog backup` overwrites admin/orders in silence, and the workers' note counts as covered. ROLLBACK=1 has no drill: all
processes go back to copies of their folders, ingest on, and `catalog backup FILE` replaces both FILE and admin/orders, which alone had the takedown.
CONTROL=1 leaves out that backup."""

from rig import *

ROLLBACK = os.environ.get("ROLLBACK") == "1"


def test():
    c = Cluster().plan().start().await_healthy()
    p, banned, backup = Publisher(c, "good"), hashes("banned", 10), c.path("backup")
    p.publish("site", banned)
    c.stop(c.workers)
    c.admin("catalog", "backup", backup)
    c.stop(c.procs)
    for x in c.procs:
        shutil.copytree(x.dir, x.dir + ".copy")
    c.start().await_healthy()
    c.admin("content", "deny", *cids_of(banned))
    if ROLLBACK:
        c.admin("catalog", "backup", backup)
        fork, target = c, backup
        c.stop(c.procs)
        for x in c.procs:
            x.wipe()
            os.rename(x.dir + ".copy", x.dir)
    else:
        fork, target = Cluster().plan(), c.path("backup-of-the-drill")  # other ports and folders
        fork.credentials = c.credentials
        for x in fork.procs:
            x.listen_at(c.take_port(2))
        for x, original in zip(fork.nodes, c.nodes):
            os.rename(original.dir + ".copy", x.dir)
        if fork.run("catalog", "restore", backup, "--dir", fork.members[0].dir, "--accept-rollback", check=False).returncode:
            raise SetupFailed("the drill's restore")
    fork.start().await_healthy(90)
    p.cluster = fork
    for i in range(20):
        p.publish("more-%d" % i, hashes("more-%d" % i, 1))
    if not CONTROL:
        fork.admin("catalog", "backup", target, check=False)
    if not ROLLBACK:
        fork.stop(fork.procs)
    p.cluster = c
    say("in admin/:", sorted(os.listdir(os.path.dirname(c.orders()))))
    c.restore(backup, "--reindex", "--keep", c.orders())
    if not c.open(90):
        return False, "the index stays closed"
    c.await_healthy()
    seen = c.count(banned, p)
    return "found" in seen, "open and Healthy: taken down %s" % seen


main(test)
