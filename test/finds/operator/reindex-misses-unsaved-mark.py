#!/usr/bin/env python3
"""A reindex undoes an interrupted takedown in silence, although that command left admin/orders-unsaved.

Trigger: `content deny` is killed while it waits, and takes effect. The cluster is lost with the workers' folders, and reindexed as the manual says.
MODE=two (default)  backups are taken on a second machine, so both machines' admin/orders are given to --keep.
MODE=again          one machine. `catalog open` rightly refuses. The periodic backup runs, and the operator restores again, as the refusal advises.
CONTROL=1: one machine, and one restore.
Promises O17, O25; catalog.md: "a reindex treats it as such a note", "give each machine's file".
Cause: editRestored looks only beside the newest file. SaveOrders removes the mark without saving the lostOrder row, and Refound drops that row.
"""

from rig import *

MODE = "" if CONTROL else os.environ.get("MODE", "two")


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    p, content, backup, keep = Publisher(c, "p"), hashes("a", 5), c.path("backup"), ["--keep", c.orders()]
    c.admin("provider", "allow", p.id)
    p.publish("a", content)
    if MODE == "two":
        other = shutil.copytree(c.credentials, c.path("other-machine"))
        c.run("catalog", "backup", backup, "--catalog", c.catalog(), "--credentials", other, check=False).check_returncode()
        keep += ["--keep", other + "/admin/orders"]
    else:
        c.admin("catalog", "backup", backup)
    c.nodes[0].signal(signal.SIGSTOP)
    command = c.spawn("content", "deny", *cids_of(content))
    wait("the order", lambda: cids_of(content)[0] in c.admin("content", "list", quiet=True).stdout, 30, 0.01)
    command.kill()
    c.nodes[0].signal(signal.SIGCONT)
    wait("the takedown", lambda: c.count(content, p) == {"denied": 5})
    c.stop(c.procs)
    c.workers[0].wipe()
    c.restore(backup, "--reindex", "--nodes-stopped", *keep)
    if MODE == "again":
        wait("a refusal", lambda: not c.open(8), 0)
        c.admin("catalog", "backup", backup)
        c.restore(backup, "--reindex", "--nodes-stopped", *keep)
    if not c.open(12):
        return False, "catalog open refuses"
    got = c.count(content, p)
    return "found" in got, "5 CIDs were denied; after a plain `catalog open`: %s; problems: %s" % (got, c.status().get("problems"))


main(test)
