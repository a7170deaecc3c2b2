#!/usr/bin/env python3
"""A provider that is denied during a reindex comes back by `allow` with content whose removal was acknowledged (B4, C1).

After the backup a provider adds a context and removes another. At the reindex its server fails for the new entries, so `catalog open`
refuses. The operator denies it to open the index for the rest, and allows it later. It shows at once, as it was in the backup.
MODE=new: the provider began after the backup, and is denied before the reindex.
CONTROL=1: the provider is in the backup, and is denied before the reindex, which 96fd60c mended."""

from rig import *

NEW = os.environ.get("MODE") == "new" and not CONTROL


def test():
    c, a, gone = Cluster().up(), Chain(), hashes("gone", 50)
    s, backup = c.serve(a), c.root + "/backup"
    if NEW:
        c.admin("catalog", "backup", backup)
    a.ad(b"gone", gone)
    c.publish(s)
    if not NEW:
        c.admin("catalog", "backup", backup)
    added = a.ad(b"kept", hashes("kept", 50))
    a.ad(b"gone", remove=True)
    c.publish(s)
    if c.found(gone, a.id):
        raise SetupFailed("the removal did not work")
    if CONTROL or NEW:
        c.admin("provider", "deny", a.id)
    s.missing.add(str(a.entries_of[added]))
    for process in c.procs:
        process.kill()
        if process.role != "ingest":
            shutil.rmtree(process.dir)
    c.run("catalog", "restore", backup, "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex")
    for name in c.named():
        c[name].start()
    if not (CONTROL or NEW):
        c.await_state(added, "waiting")
        time.sleep(2)
        print("open:", c.admin("catalog", "open", check=False).stderr.strip()[:400])
        c.admin("provider", "deny", a.id)
    c.open(60, 0.05, check=True)
    allow = c.admin("provider", "allow", a.id, check=False)
    allowed = allow.returncode
    print("allow:", allow.stderr.strip()[:300])
    found = until(lambda: c.found(gone, a.id), 20, 1)
    time.sleep(10 * bool(found))
    found = c.found(gone, a.id)
    return found, "`open` succeeded without --force and `allow` exits %d; %d of 50 hashes whose removal was acknowledged are found" % (allowed, found)


main(test)
