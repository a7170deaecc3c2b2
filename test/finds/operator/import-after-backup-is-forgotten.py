#!/usr/bin/env python3
"""A reindex still forgets an unfinished import, if that began after the backup. The index then says "nobody" for what is still to be imported.

Trigger: a new cluster is backed up. An import exits with 1, and lookups are refused. The catalog is lost, and reindexed with --keep admin/orders.
MODE=backup: --keep names a newer backup, which lists the import.
CONTROL=1: the backup is taken during the import.
Promises B6, O14; operations.md: an index that was empty refuses lookups until every import is complete.
Cause: catalog.Refound takes Imports from the backup and not from `newest`, and admin/orders does not hold them.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--poll", "2s"]).start().await_healthy()
    p, content, keep = Publisher(c, "p"), hashes("a", 20), c.orders()
    c.admin("catalog", "backup", c.path("backup"))
    p.add("a", content[:10])
    p.served_head = p.head
    info = {"AddrInfo": {"ID": p.id}, "Publisher": {"ID": p.id, "Addrs": [p.multiaddr()]}, "LastAdvertisement": {"/": p.add("b", content[10:])}}
    served, indexer = {"/providers/" + p.id: info, "/providers": [info]}, Publisher(c, "the other indexer")
    indexer.answer = lambda path: (200, json.dumps(served[path]).encode()) if path in served else (404, b"")
    if c.admin("provider", "import", "http://127.0.0.1:%d" % indexer.port, "--earlier", "none", "--stuck-after", "5s", check=False).returncode != 1:
        raise SetupFailed("the import should be unfinished")
    before = c.count(content, p)
    if CONTROL:
        c.admin("catalog", "backup", c.path("backup"))
    elif os.environ.get("MODE") == "backup":
        c.admin("catalog", "backup", keep := c.path("newer"))
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", keep)
    if not c.open(12):
        return False, "catalog open refuses"
    got = c.count(content, p)
    return "absent" in got, "before: %s; after a plain `catalog open`: %s; problems: %s" % (before, got, c.status().get("problems"))


main(test)
