#!/usr/bin/env python3
"""`catalog open` succeeds although a chain has forked since the backup, and the file of --keep says so. Acknowledged changes are undone.

After the backup, a provider removes one context and adds another, and both are acknowledged. Its publisher then goes back to
its own backup and goes on from there: a fork, which undoes nothing. `admin/orders` is saved after that. Then the manual's reindex.
MODE=restart: the publisher starts again with the same first advertisement, which is applied on top; the reindex loses that one.
CONTROL=1: the chain goes on without a fork."""

from rig import *


def test():
    c, p, restart = Cluster().up(), Chain(), os.environ.get("MODE") == "restart"
    s, old, new = c.serve(p), hashes("old", 50), hashes("new", 50)
    first = p.ad(b"old", old)
    if restart:
        p.ad(b"old", remove=True)
    c.publish(s)
    backup = c.root + "/backup"
    c.admin("catalog", "backup", backup)
    if not restart:
        p.ad(b"old", remove=True)
        p.ad(b"new", new)
        c.publish(s)
    if not CONTROL:
        p.head = first
        if restart:
            c.announce(s)
            c.await_state(first, "waiting")
    p.ad(b"next", hashes("next", 50))
    c.publish(s)
    c.admin("provider", "deny", Key().id, "--unseen")  # any order saves admin/orders
    before = c.found(old, p.id), c.found(new, p.id)
    for process in c.procs:
        process.kill()
        if process.role != "ingest":
            shutil.rmtree(process.dir)
    c.run("catalog", "restore", backup, "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex")
    for name in c.named():
        c[name].start()
    if not until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 40, 1):
        refusal = c.admin("catalog", "open", check=False).stderr
        if CONTROL or p.id not in refusal:
            raise SetupFailed(refusal)
        return False, "`catalog open` refuses: " + refusal
    after = c.found(old, p.id), c.found(new, p.id)
    return before != after, "`catalog open` succeeded; the contexts (old, new) had %s hashes before, and have %s now; status exits %d" % (
        before,
        after,
        c.admin("status", check=False).returncode,
    )


main(test)
