#!/usr/bin/env python3
"""A plain `catalog open` brings back removed content, if the chain forked after the backup.

Trigger: after the backup, a provider removes content, and that is acknowledged. It then restores an older copy of its chain, and adds to that. The
index follows the fork, and the removal holds. Then the catalog and the nodes are lost, and the operator reindexes. All workers keep their folders.
Promise (B4, O14, O15; catalog.md): `catalog open` refuses if a chain "since the backup ... has forked".
Cause: chainNotes.Note replaces the noted head with the new branch's, and notes no fork. Only an orders file saved after the fork would tell.
CONTROL=1: the provider forks only once the cluster is down.
"""

from rig import *


def stop(c: Cluster) -> None:
    for p in c.procs:
        p.kill()
        if p.role != "ingest":
            shutil.rmtree(p.dir)


def reindex(c: Cluster) -> None:
    c.run("catalog", "restore", c.root + "/backup", "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex", "--nodes-stopped")
    for process in c.procs:
        process.start()


def test() -> tuple[bool, str]:
    c, chain, removed = Cluster().up(), Chain(), hashes("removed", 5)
    server, before = c.serve(chain), chain.ad(b"removed", removed)
    c.publish(server)
    c.admin("catalog", "backup", c.root + "/backup")
    chain.ad(b"removed", remove=True)
    c.publish(server)
    time.sleep(3)
    if CONTROL:
        stop(c)
    chain.head = before
    chain.ad(b"next", hashes("next", 5))
    if not CONTROL:
        c.publish(server)
        time.sleep(3)
        wait("the removal to hold", lambda: c.found(removed, chain.id) == 0, 0)
        stop(c)
    reindex(c)
    if not until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 45, 1):
        return False, "refused: " + c.admin("catalog", "open", check=False).stderr
    back = c.found(removed, chain.id)
    return back > 0, "a plain `catalog open` succeeds, and %d of 5 removed hashes are listed" % back


main(test)
