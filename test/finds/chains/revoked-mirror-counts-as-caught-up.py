#!/usr/bin/env python3
"""After a reindex, a revoked mirror counts as caught up, so `allow` shows content whose removal was acknowledged (B4, C1).

Publisher A and a mirror serve a provider's chain on an open index. The mirror is revoked, and runs on. After the backup a context is removed,
and the provider is denied. Reindex, open. A's server is down when the provider is allowed. The mirror gives the entries, and they show.
CONTROL=1: the mirror is not revoked."""

from rig import *


def test():
    c, p, a, m, gone = Cluster().up(), Key(), Chain(), Chain(), hashes("gone", 50)
    m.blocks, sa, sm, backup = a.blocks, c.serve(a), c.serve(m), c.root + "/backup"
    for publisher in a, m:
        c.admin("provider", "allow-publisher", p.id, publisher.id)
    m.head = a.ad(b"gone", gone, provider=p.id, signer=p)
    c.publish(sa), c.publish(sm)
    wait("the mirror", lambda: c.chain_status(m).get("State") == "idle", 20, 0.05)
    if not CONTROL:
        c.admin("provider", "revoke-publisher", p.id, m.id)
    c.admin("catalog", "backup", backup)
    removal = a.ad(b"gone", remove=True, provider=p.id, signer=p)
    c.publish(sa)
    m.head = removal
    c.admin("provider", "deny", p.id)
    for process in c.procs:
        process.kill()
        if process.role != "ingest":
            shutil.rmtree(process.dir)
    c.run("catalog", "restore", backup, "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex")
    for name in c.named():
        c[name].start()
    c.open(60, 0.05, check=True)
    c.announce(sa), c.announce(sm)
    time.sleep(5)
    print(*(c.chain_status(k) for k in (a, m)), sep="\n")
    sa.stop()
    allowed = c.admin("provider", "allow", p.id, check=False).returncode
    until(lambda: c.found(gone, p.id), 15, 1)
    time.sleep(5)
    found = c.found(gone, p.id)
    return found, "`allow` exits %d; %d of 50 hashes whose removal was acknowledged are found" % (allowed, found)


main(test)
