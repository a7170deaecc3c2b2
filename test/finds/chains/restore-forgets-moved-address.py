#!/usr/bin/env python3
"""After a backup, a provider moves its chain to a new HTTP address, announces it, and publishes nothing new. The index is restored from that backup
with --reindex, and --keep is a newer backup. The new address is not kept, so the provider's content never comes back.
CONTROL=1: it publishes once at the new address."""

from rig import *


def test():
    c, p, hs = Cluster().up(), Chain(), hashes("a", 50)
    p.ad(b"a", hs)
    s = c.serve(p)
    c.publish(s)
    c.admin("catalog", "backup", c.root + "/older")
    t = c.serve(p)
    s.stop()
    if CONTROL:
        p.ad(b"b", hashes("b", 5))
    c.publish(t)
    wait("a request at the new address", lambda: t.requests, 20, 0.05)
    time.sleep(3)
    c.admin("catalog", "backup", c.root + "/newer")
    for process in c.procs:
        process.kill()
        shutil.rmtree(process.dir)
    c.run("catalog", "restore", c.root + "/older", "--dir", c["catalog-1"].dir, "--keep", c.root + "/newer", "--reindex")
    for name in c.named():
        c[name].start()
    asked = t.requests
    opened = until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 35, 1)
    print(c.chain_status(p))
    return not opened, "the index is %s; the provider has had %d requests since the restore" % ("open" if opened else "closed", t.requests - asked)


main(test)
