#!/usr/bin/env python3
"""An import that is ready opens an index which another import, that is not ready, had closed. Readers are told "nobody".

Trigger: an empty index imports from two indexers. The first import still runs, since its publisher answers 503. The second ends.
CONTROL=1 leaves the second out.
Promise B6. docs/operations.md: an index that was empty refuses lookups until the import is ready, or is given up with `catalog open`.
Cause: State.Importing is one bit, and openAfterImport (cmd/hushdex/import.go) clears it whichever indexer it was set for.
"""

from rig import *


def indexer_of(c: Cluster, p: Publisher) -> str:
    info = {"AddrInfo": {"ID": p.id}, "Publisher": {"ID": p.id, "Addrs": [p.multiaddr()]}, "LastAdvertisement": {"/": str(Cid(p.head))}}
    served = {"/providers/" + p.id: info, "/providers": [info]}
    indexer = Publisher(c, "the indexer of " + p.id)
    indexer.answer = lambda path: (200, json.dumps(served[path]).encode()) if path in served else (404, b"")
    return "http://127.0.0.1:%d" % indexer.port


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=[]).start().await_healthy()
    slow, quick, content = Publisher(c, "slow"), Publisher(c, "quick"), hashes("a", 20)
    slow.add("a", content)
    quick.add("b", hashes("b", 5))
    slow.down = True
    first = c.spawn("provider", "import", indexer_of(c, slow), "--earlier", "none")
    wait("lookups to stop", lambda: "absent" not in c.count(content, slow, flags=["--timeout", "1s"]), 20)
    if not CONTROL:
        c.admin("provider", "import", indexer_of(c, quick), "--earlier", "none", check=False)
    time.sleep(3)
    got = c.count(content, slow, flags=["--timeout", "1s"])
    if first.poll() is not None:
        raise SetupFailed("the first import has ended")
    return "absent" in got, "20 hashes of an import that still runs: %s; problems: %s" % (got, c.status().get("problems"))


main(test)
