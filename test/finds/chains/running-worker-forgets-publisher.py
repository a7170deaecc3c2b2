#!/usr/bin/env python3
"""Publishers first announce after the backup. The catalog is restored by the manual's recipe, which leaves the workers running.
A poll that falls in the outage is answered by the restored catalog before the worker's heartbeat is. The worker finds the
publisher unknown, and strikes it from its own list. Those that `catalog open` still lists announce again. It then
succeeds without --force, and the others' acknowledged content reads as absent.
CONTROL=1: the workers are stopped and started with the rest. FAST=1 polls every 2 s, and waits 5 s in place of the restore's 40."""

from rig import *

FAST = os.environ.get("FAST") == "1"


def test():
    c, early = Cluster().up(), Chain()
    workers = c.named("ingest")
    for name in workers * FAST:
        c[name].kill()
        c[name].argv += ["--poll", "2s"]
        c[name].start()
    early.ad(b"a", hashes("early", 5))
    c.publish(c.serve(early))
    backup = c.root + "/backup"
    c.admin("catalog", "backup", backup)
    late = [c.serve(Chain()) for _ in range(20)]
    for server in late:
        server.chain.ad(b"a", hashes(server.chain.id, 5))
        c.publish(server)
    time.sleep(1 if FAST else 25)

    stopped = [name for name in c.named() if CONTROL or name not in workers]
    for name in stopped:
        c[name].kill()
        if name not in workers:
            shutil.rmtree(c[name].dir)
    orders = c.dir + "/credentials/admin/orders"
    c.run("catalog", "restore", backup, "--dir", c["catalog-1"].dir, "--keep", orders, "--reindex", *["--nodes-stopped"] * FAST)
    time.sleep(5 * FAST)
    for name in stopped:
        c[name].start()
    wait("the reindex", lambda: c.state(early.head) == "acknowledged", 60, 0.05)
    time.sleep(3)
    refusal = c.admin("catalog", "open", check=False).stderr
    listed = [server for server in late if server.chain.id in refusal]
    for server in listed:
        c.publish(server)
    if listed:
        c.open(60, 0.05, check=True)
    lost = sum(c.found(hashes(server.chain.id, 5), server.chain.id) < 5 for server in late)
    return lost, "open listed %d of 20 late publishers, and then succeeded without --force; the content of %d is absent" % (len(listed), lost)


main(test)
