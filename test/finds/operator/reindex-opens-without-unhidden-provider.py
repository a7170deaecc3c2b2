#!/usr/bin/env python3
"""A reindex opens without a provider that was hidden for silence at the backup, although it had come back and advertised since.

Trigger: `hide-after` hides a provider, and the daily backup is taken. The provider returns, and a new advertisement is acknowledged.
Then comes the manual's reindex, with the worker's folder. The provider's server gives 503 for the first 8 s, well under `hide-after`.
`catalog open` succeeds meanwhile without --force, and all its hashes read "nobody" until it has been polled and fetched again.
Promise: `catalog open` refuses until each chain has been read "past all that the --keep file and the workers have recorded of it" (docs/catalog.md).
Only hidden providers are excepted, and lookups showed this one until the restore.
Cause: history.Reindexed keeps the backup's Presence, and recovery.Recall does not replace it, although the worker's note proves that the publisher
has answered since. chainShortfall and providerShortfall (internal/catalog/ledger/view/shortfall.go) pass over a silent chain and a hidden provider.
CONTROL=1 takes the backup after the return."""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "1s"]).start().await_healthy()
    p, old, new = Publisher(c, "returns"), hashes("old", 100), hashes("new", 100)
    Publisher(c, "other").publish("a", hashes("other", 5))
    p.publish("old", old)
    c.admin("settings", "set", "hide-after", "20s")
    p.down = True
    wait("the hiding", lambda: c.count(old, p) == {"absent": 100}, 60, 1)
    c.back_up()
    p.down = False
    wait("the return", lambda: c.count(old, p) == {"found": 100}, 30, 1)
    if CONTROL:
        c.back_up()
    p.publish("new", new)
    time.sleep(3)

    c.stop(c.nodes + c.members)
    p.down = True
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex", "--nodes-stopped")
    early = c.open(8)
    if not early:
        p.down = False
        c.open(40, check=True)
    got = c.count(old + new, p)
    return "absent" in got, "opened without --force, %s the server answered; of 200 acknowledged hashes: %s" % ("before" if early else "after", got)


main(test)
