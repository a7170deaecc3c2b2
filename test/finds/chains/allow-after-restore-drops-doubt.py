#!/usr/bin/env python3
"""A restore's doubts about a denied provider are never told: `catalog open` passes without --force, and `allow` brings removed content back.

After the backup the provider starts a new chain, the operator drops the old one's content with `provider reset --forget`, and later denies it.
MODE=removal: instead, the provider removes the content, and later starts a new chain. No reset is given.
Then the manual's restore with --keep and --reindex, `catalog open`, and `provider allow`. CONTROL=1: no deny, so `open` refuses and says why."""

from rig import *

MODE = os.environ.get("MODE", "forget")


def test():
    c, ch, old, backup = Cluster().up(), Chain(), hashes("old", 50), None
    s, backup = c.serve(ch), c.root + "/backup"
    ch.ad(b"old", old)
    c.publish(s)
    c.admin("catalog", "backup", backup)
    if MODE == "removal":
        ch.ad(b"old", remove=True)
        c.publish(s)
    ch.head = None
    ch.ad(b"new", hashes("new", 50))
    c.publish(s)
    if MODE == "forget":
        c.admin("provider", "reset", ch.id, "--forget")
        c.await_state(ch.head)
    wait("the old content to go", lambda: c.found(old, ch.id) == 0, 10, 0.05)
    c.admin("provider", "allow" if CONTROL else "deny", ch.id)
    for p in c.procs:
        p.kill()
        if p.role != "ingest":
            shutil.rmtree(p.dir)
    c.run("catalog", "restore", backup, "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex", "--nodes-stopped")
    for process in c.procs:
        process.start()
    if not until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 70, 1):
        r = c.admin("catalog", "open", check=False)
        if ch.id not in r.stdout + r.stderr:
            raise SetupFailed(r.stdout + r.stderr)
        return False, "open refuses: " + " ".join((r.stdout + r.stderr).split())
    r = c.admin("provider", "allow", ch.id, check=False)
    print("allow:", r.returncode, r.stdout, r.stderr)
    c.announce(s)
    until(lambda: c.state(ch.head) == "acknowledged", 60)
    found, status = c.found(old, ch.id), c.admin("status", check=False)
    return found, "open passed; after allow the head is %s, %d of 50 dropped hashes are found, and status exits %d" % (
        c.state(ch.head),
        found,
        status.returncode,
    )


main(test)
