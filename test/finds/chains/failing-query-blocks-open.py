#!/usr/bin/env python3
"""After a reindex, a provider whose server answers a query string with 500 blocks `catalog open`, and `--force` hides it.

Trigger: the server gives 500 for `head?fresh=...`, and serves all else with no cache. It is ingested as usual. After the restore it announces its head,
and then adds an advertisement.
MODE=moved: the provider has also announced a sound address, which serves the same head past caches. The first is like a cache with a dead origin.
Promise (P1, O14, O15): the index opens once chains are at their heads, and a held provider "returns by itself once the chain has caught up".
Cause: headPastCaches (ingest/fetch/cache.go) allows for servers that take no query, but counts each 5xx as passing, so doubtHead never ends.
CONTROL=1 answers 400 instead.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, content = Cluster().up(), Chain(), hashes("content", 5)
    server = c.serve(chain)
    server.hook = lambda _, handler: "?" in handler.path and handler.answer(400 if CONTROL else 500)
    chain.ad(b"first", content)
    c.publish(server)
    if os.environ.get("MODE") == "moved":
        c.announce(server := c.serve(chain))
        time.sleep(3)
    c.restore_reindex("--nodes-stopped")
    c.announce(server)
    time.sleep(5)
    chain.ad(b"second", hashes("second", 5))
    c.announce(server)
    if until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 70, 1):
        return False, "the index opens"
    refusal = c.admin("catalog", "open", check=False).stderr
    c.admin("catalog", "open", "--force")
    time.sleep(5)
    return True, "after --force %d of 5 hashes are listed. Before it: %s" % (c.found(content, chain.id), refusal)


main(test)
