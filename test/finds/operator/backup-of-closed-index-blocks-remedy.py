#!/usr/bin/env python3
"""The daily backup of a closed index that is known to lack orders replaces the good FILE, and the remedy that status gives is then refused.

A second machine takes content down. The catalog is lost, and restored with the first machine's admin/orders. Status rightly says "Restore again
with --keep and that machine's admin/orders". A reindex takes hours, and the daily `catalog backup FILE` succeeds meanwhile. Now `restore FILE
--keep SECOND/admin/orders` is refused as older, so no file restores the takedowns. CONTROL=1 leaves out that backup."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    p, banned, backup = Publisher(c, "good"), hashes("banned", 10), c.path("backup")
    p.publish("site", banned)
    c.admin("catalog", "backup", backup)
    first, second = c.credentials, shutil.copytree(c.credentials, c.path("second"))
    c.credentials = second
    c.admin("content", "deny", *cids_of(banned))
    theirs, c.credentials = c.orders(), first
    c.restore(backup, "--reindex", "--keep", c.orders())
    wait("status to tell of the takedown", lambda: "Restore again" in str(c.status().get("problems")))
    if not CONTROL:
        c.admin("catalog", "backup", backup, check=False)
    try:
        c.restore(backup, "--reindex", "--keep", theirs)
    except SetupFailed as e:
        return True, "the backup was replaced, and the remedy is refused: %s" % e
    if not c.open():
        raise SetupFailed("the index did not open")
    seen = c.count(banned, p)
    return "found" in seen, "restored again: %s" % seen


main(test)
