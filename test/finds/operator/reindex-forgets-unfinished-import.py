#!/usr/bin/env python3
"""A reindex forgets that an import is unfinished, and the index then says "nobody" for what is still to be imported.

Trigger: an import into an empty index exits with 1, since a publisher serves an older head than the other indexer lists. Lookups are refused.
The catalog is lost, and reindexed from a fresh backup. Status no longer names the import, and asks only for `catalog open`, which succeeds.
MODE=rerun: the publisher catches up, and the import is run again after the reindex. It prints "Ready for readers" and exits with 0, but all lookups fail.
CONTROL=1: no reindex.
Promises B6, O26; operations.md: an index that was empty refuses lookups until every import is complete; the import exits with 1 unless it is ready.
Cause: catalog.Refound drops State.Imports. importFlags.open returns before it looks at status.Closed if no import is listed.
"""

from rig import *

RERUN = os.environ.get("MODE") == "rerun"


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--poll", "2s"]).start().await_healthy()
    p, content = Publisher(c, "p"), hashes("a", 20)
    p.add("a", content[:10])
    p.served_head = p.head
    info = {"AddrInfo": {"ID": p.id}, "Publisher": {"ID": p.id, "Addrs": [p.multiaddr()]}, "LastAdvertisement": {"/": p.add("b", content[10:])}}
    served, indexer = {"/providers/" + p.id: info, "/providers": [info]}, Publisher(c, "the other indexer")
    indexer.answer = lambda path: (200, json.dumps(served[path]).encode()) if path in served else (404, b"")
    command = ["provider", "import", "http://127.0.0.1:%d" % indexer.port, "--earlier", "none", "--stuck-after", "5s"]
    if c.admin(*command, check=False).returncode != 1:
        raise SetupFailed("the import should be unfinished")
    if not CONTROL:
        c.admin("catalog", "backup", c.path("backup"))
        c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    time.sleep(6)
    if RERUN:
        p.served_head = None
        code = c.admin(*command, check=False).returncode
        until(lambda: "found" in c.count(content, p), 10, 1)
        got = c.count(content, p)
        return code == 0 and got != {"found": 20}, "the import exits with %d; lookups: %s" % (code, got)
    problems = c.status().get("problems")
    if "provider import" not in str(problems):
        c.open()
        until(lambda: "found" in c.count(content, p), 10, 1)
    got = c.count(content, p)
    return "absent" in got, "status said %s; 20 hashes that the other indexer has: %s" % (problems, got)


main(test)
