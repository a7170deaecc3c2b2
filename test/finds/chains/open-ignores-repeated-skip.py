#!/usr/bin/env python3
"""`catalog open` succeeds although a `provider skip` during the reindex has lost acknowledged advertisements (C2, B4).

After the backup a provider adds a context and removes another, both acknowledged. Its next advertisement is missing, and the operator skips it, which
loses nothing else. At the reindex the chain waits there again, and the same skip now loses all since the backup. The manual says that `open` refuses
if a chain has "skipped something since the backup". CONTROL=1: only its entries are missing, under `skip-missing`, and `open` does refuse."""

from rig import *


def test():
    c, a, gone, new = Cluster().up(), Chain(), hashes("gone", 50), hashes("new", 50)
    s, backup = c.serve(a), c.root + "/backup"

    def skip():
        if not CONTROL:
            wait("the wait", lambda: c.chain_status(a).get("Blocked") == {"/": str(missing)}, 40, 0.05)
            c.admin("provider", "skip", a.id, "--drop-earlier")
        c.await_state(a.head)

    a.ad(b"gone", gone)
    c.publish(s)
    c.admin("catalog", "backup", backup)
    a.ad(b"new", new)
    a.ad(b"gone", remove=True)
    c.publish(s)
    missing = a.ad(b"missing", hashes("missing", 5))
    s.missing.add(str(a.entries_of[missing] if CONTROL else missing))
    a.ad(b"last", hashes("last", 5))
    c.announce(s)
    if CONTROL:
        c.admin("provider", "skip-missing", a.id)
    skip()
    if (c.found(new, a.id), c.found(gone, a.id)) != (50, 0):
        raise SetupFailed("the advertisements had no effect")
    for process in c.procs:
        process.kill()
        if process.role != "ingest":
            shutil.rmtree(process.dir)
    c.run("catalog", "restore", backup, "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex")
    for name in c.named():
        c[name].start()
    skip()
    if not until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 15, 1):
        return False, "`open` refuses: " + c.admin("catalog", "open", check=False).stderr.split("\n")[0]
    found = c.found(new, a.id), c.found(gone, a.id)
    return found != (50, 0), "`open` succeeded without --force; %d of 50 acknowledged hashes and %d of 50 removed ones are found" % found


main(test)
