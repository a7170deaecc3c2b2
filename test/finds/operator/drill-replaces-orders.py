#!/usr/bin/env python3
"""A restore drill replaces production's admin/orders, so that the real restore later serves what was taken down.

The operator tries last night's backup on spare machines (`restore --reindex`, `catalog open`, `catalog backup`), with the cluster's
credentials, as the pin needs. The drill's catalog counts as NEWER than production, whatever production does later. So its backup
overwrites admin/orders without the usual copy, and `restore --keep CREDENTIALS/admin/orders` takes that file: a takedown, a
provider's denial and a key retirement are undone, and every command succeeds. CONTROL=1 leaves out the drill."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    good, bad = Publisher(c, "good"), Publisher(c, "bad")
    content, theirs = hashes("content", 10), hashes("theirs", 10)
    good.publish("site", content)
    bad.publish("site", theirs)
    c.admin("catalog", "backup", c.path("backup"))
    if not CONTROL:
        drill = Cluster().plan()  # other ports and folders
        for p in drill.procs:
            p.listen_at(c.take_port(2))
        drill.credentials = c.credentials
        drill.restore(c.path("backup"), "--reindex", "--keep", c.orders())
        if not drill.open(90):  # it waits 40 s for production's nodes
            raise SetupFailed("the drill did not open")
    c.admin("content", "deny", *cids_of(content))
    c.admin("provider", "deny", bad.id)
    c.admin("key", "rotate")
    pin = c.admin("key", "retire").stdout.strip()
    if not CONTROL:
        drill.admin("catalog", "backup", c.path("backup-of-the-drill"))  # any command that saves the orders
        drill.stop(drill.procs)
    say("in admin/:", sorted(os.listdir(os.path.dirname(c.orders()))))
    c.restore(c.path("backup"), "--reindex", "--keep", c.orders())
    if not c.open():
        return False, "the index stays closed"
    c.await_healthy()
    seen = {"taken down": c.count(content, good), "denied provider": c.count(theirs, bad)}
    return any("found" in s for s in seen.values()), "open and Healthy: %s; the pin is the one last published: %s" % (seen, c.status().get("pin") == pin)


main(test)
