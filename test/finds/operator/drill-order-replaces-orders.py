#!/usr/bin/env python3
"""An order in a restore drill still replaces production's admin/orders, if production has saved none since the drill's restore.

docs/catalog.md says that in a drill the command writes a file beside admin/orders. It does so only once production has moved that file on.
Here the drill rehearses `content allow`, `provider deny` and a change of keys. The real restore with `--keep CREDENTIALS/admin/orders` then
has the drill's policy and keys. The workers' notes do not object, and every command succeeds. CONTROL=1 gives no order in the drill."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    good, other = Publisher(c, "good"), Publisher(c, "other")
    banned, theirs = hashes("banned", 10), hashes("theirs", 10)
    good.publish("site", banned)
    other.publish("site", theirs)
    c.admin("content", "deny", *cids_of(banned))
    c.admin("catalog", "backup", c.path("backup"))
    pin = c.status()["pin"]
    drill = Cluster().plan()  # other ports and folders
    for p in drill.procs:
        p.listen_at(c.take_port(2))
    drill.credentials = c.credentials
    drill.restore(c.path("backup"), "--reindex", "--keep", c.orders())
    if not drill.open(90):  # it waits 40 s for production's nodes
        raise SetupFailed("the drill did not open")
    if not CONTROL:
        drill.admin("content", "allow", *cids_of(banned))
        drill.admin("provider", "deny", other.id)
        drill.admin("key", "rotate")
        drill.admin("key", "retire")
    drill.stop(drill.procs)
    say("in admin/:", sorted(os.listdir(os.path.dirname(c.orders()))))
    say("production:", c.count(banned, good), c.count(theirs, other))
    c.restore(c.path("backup"), "--reindex", "--keep", c.orders())
    if not c.open(90):
        return False, "the index stays closed"
    c.await_healthy()
    down, kept, same = c.count(banned, good), c.count(theirs, other), c.status().get("pin") == pin
    seen = "open and Healthy: taken down %s, never denied in production %s; the pin is production's: %s" % (down, kept, same)
    return "found" in down or "absent" in kept or not same, seen


main(test)
