#!/usr/bin/env python3
"""After a reindex, `provider allow` shows content whose removal was acknowledged after the backup (B4, C1).

After the backup a provider removes a context, and is then denied. Reindex, open, allow. The publisher answers 503 for the removal
for now, but gives the old entries, so the provider shows as it was in the backup. `open` would have waited for the removal.
CONTROL=1: the backup is taken after the removal."""

from rig import *


def test():
    c, a, gone = Cluster().up(), Chain(), hashes("gone", 50)
    s, backup = c.serve(a), c.root + "/backup"
    a.ad(b"gone", gone)
    a.ad(b"kept", hashes("kept", 50))
    c.publish(s)
    c.admin("catalog", "backup", backup)
    removal = a.ad(b"gone", remove=True)
    c.publish(s)
    if CONTROL:
        c.admin("catalog", "backup", backup)
    c.admin("provider", "deny", a.id)
    s.hook = lambda name, handler: name == str(removal) and handler.answer(503)
    for process in c.procs:
        process.kill()
        if process.role != "ingest":
            shutil.rmtree(process.dir)
    c.run("catalog", "restore", backup, "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex")
    for name in c.named():
        c[name].start()
    c.open(60, 0.05, check=True)
    allowed = c.admin("provider", "allow", a.id, check=False).returncode
    found = until(lambda: c.found(gone, a.id), 20, 1)
    return found, "`open` succeeded and `allow` exits %d; %d of 50 hashes whose removal was acknowledged are found" % (allowed, found)


main(test)
