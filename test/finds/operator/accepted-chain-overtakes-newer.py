#!/usr/bin/env python3
"""After a reindex, a chain that was accepted first, and is still being read, must not undo one that is accepted after it.

Trigger: after the backup one helper adds a context, and a second removes it. Both wait after the reindex, and the operator accepts them in that order.
The first one's entries are missing meanwhile. Its chain must wait again, and the answers must be right once it is taken for older.
CONTROL=1: it is read before the second is accepted. Promises O16, B4.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"]).start().await_healthy()
    p, first, second, kept, site = Publisher(c, "p"), Publisher(c, "first"), Publisher(c, "second"), hashes("kept", 5), hashes("site", 20)
    for helper in first, second:
        c.admin("provider", "allow-publisher", p.id, helper.id)
    p.publish("kept", kept)
    c.admin("catalog", "backup", c.path("backup"))
    first.publish("first's", hashes("first's", 1), provider=p.key)
    addition = first.publish("site", site, provider=p.key)
    removal = second.publish("site", remove=True, provider=p.key)
    first.missing = set() if CONTROL else {first.entries[addition]}
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    accept = lambda helper: wait("the acceptance", lambda: c.admin("provider", "accept", helper.id, check=False, quiet=True).returncode == 0)
    accept(first)
    wait("the first chain", lambda: c.state(addition) == "acknowledged" or "404" in c.admin("provider", "status", first.id, quiet=True).stdout)
    accept(second)
    c.await_state(removal, seconds=60)
    first.missing.clear()
    first.announce()
    if not CONTROL and not c.open(10):
        if wrong := first.await_unordered(p):
            return True, wrong
        first.take_for_older(p)
    opened, got = c.open(), (c.count(site, p), c.count(kept, p))
    return not opened or got != ({"absent": 20}, {"found": 5}), "the removed hashes are %s, and the others %s" % got


main(test)
