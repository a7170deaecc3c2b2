#!/usr/bin/env python3
"""A plain `catalog open` brings back content whose removal was acknowledged while an earlier reindex was closed.

Trigger: a provider adds after the backup. During a reindex, which can take hours, it removes content. The index is opened without that content, and is
lost again. The operator reindexes from the same backup, while the provider's server gives the head from before the removal.
Promise (B4, O14, O15; catalog.md): each chain must pass again what the workers have followed it to.
Cause: while the index is closed, chainNotes.Note keeps the old note, even once the chain has passed it. Nothing notes the head at the opening.
MODE=unopened: the first reindex never opens. MODE=twice: nor does a second one, which sees only the older head.
CONTROL=1: the removal comes just after the opening.
"""

from rig import *

MODE = os.environ.get("MODE")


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
    server = c.serve(chain)
    chain.ad(b"removed", removed)
    c.publish(server)
    c.admin("catalog", "backup", c.root + "/backup")
    before = chain.ad(b"more", hashes("more", 5))
    c.publish(server)
    time.sleep(3)
    stop(c)
    reindex(c)
    if CONTROL:
        c.open(60, 0.05, check=True)
    chain.ad(b"removed", remove=True)
    c.publish(server)
    if not CONTROL and not MODE:
        c.open(60, 0.05, check=True)
    time.sleep(3)
    stop(c)
    chain.head = before
    reindex(c)
    if MODE == "twice":
        time.sleep(10)
        stop(c)
        reindex(c)
    if not until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 45, 1):
        return False, "refused: " + c.admin("catalog", "open", check=False).stderr
    back = c.found(removed, chain.id)
    return back > 0, "a plain `catalog open` succeeds, and %d of 5 removed hashes are listed" % back


main(test)
