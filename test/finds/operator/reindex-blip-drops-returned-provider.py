#!/usr/bin/env python3
"""One failed request during a reindex drops a provider for good, if it was deleted for silence at the backup and has come back since.

Trigger: a provider is deleted for silence, and the daily backup is taken. It returns, its old content is listed again, and a new advertisement is
acknowledged. `delete-after` is an hour by then. Then comes the manual's reindex, with the worker's folder and the newest admin/orders. The
provider's server gives 503 for 6 s as the members start, and answers from then on. `catalog open` succeeds without --force, status is Healthy,
all its hashes read "nobody", and no worker ever polls it again.
MODE=quiet: it advertises nothing new after its return.
Promise: `catalog open` refuses until all is back (docs/catalog.md), and only silence for `delete-after` deletes a provider (docs/ingestion.md).
Cause: recovery.KeepChains follows the publisher again through contacts.Follow (internal/catalog/ledger), which, unlike an announce, does not call
history.Revive. So the chain keeps the backup's Presence, Gone. silence.Limits.Forget (internal/ingest/chain/silence) then ends its polling at the
first failure, whatever the limits are, and the opening looks only at chains that are polled. With an older admin/orders it holds.
CONTROL=1: the server answers throughout."""

from rig import *

QUIET = os.environ.get("MODE") == "quiet"


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "1s"]).start().await_healthy()
    p, old, new = Publisher(c, "returns"), hashes("old", 100), [] if QUIET else hashes("new", 100)
    Publisher(c, "other").publish("a", hashes("other", 5))
    p.publish("old", old)
    c.admin("settings", "set", "delete-after", "4s")
    p.down = True
    c.await_deletion(p.id)
    c.admin("settings", "set", "delete-after", "1h")
    c.back_up()
    p.down = False
    p.announce() if QUIET else p.publish("new", new)
    whole = {"found": len(old + new)}
    wait("the return", lambda: c.count(old + new, p) == whole, 30, 1)
    time.sleep(2)
    c.admin("key", "rotate")  # Any such command saves admin/orders.

    c.stop(c.nodes + c.members)
    p.down = not CONTROL
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex", "--nodes-stopped")
    time.sleep(6)
    p.down = False
    if not c.open(30):
        return False, "the index stays closed"
    until(lambda: c.count(old + new, p) == whole, 30, 1)
    got = c.await_healthy().count(old + new, p)
    c.admin("provider", "status", p.id)
    return "absent" in got, "opened without --force, and Healthy; of %d acknowledged hashes, 30 polls later: %s" % (len(old + new), got)


main(test)
