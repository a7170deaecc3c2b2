#!/usr/bin/env python3
"""`catalog restore --reindex` loses every advertisement that lies before a skipped one.

A chain has: A, B (acknowledged), X (its entries answer 404, and are skipped), C (acknowledged).
After the documented backup, restore and `catalog open` (no --force), A and B read as
"nobody has it", although the publisher still serves them. Status says Healthy.
SKIP=standing uses `provider skip-missing` in place of `provider skip`.
CONTROL=1 leaves X out."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    p = Publisher(c, "provider")
    before, after = hashes("a", 500) + hashes("b", 500), hashes("c", 500)
    first = p.publish("a", before[:500])
    p.publish("b", before[500:])
    if not CONTROL:
        x = p.add("x", hashes("x", 10))
        p.missing.add(p.entries[x])
        p.announce()
        if os.environ.get("SKIP") == "standing":
            c.admin("provider", "skip-missing", p.id)
        else:
            c.await_state(x, "waiting", seconds=60)
            c.admin("provider", "skip", p.id)
        c.await_state(x, "skipped", seconds=60)
    p.publish("c", after)
    if c.count(before + after, p) != {"found": 1500}:
        raise SetupFailed("the content is not found before the backup")
    c.admin("catalog", "backup", c.path("backup"))
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
    if not c.open():
        return False, "catalog open refuses, so nothing is answered wrongly"
    c.await_healthy()
    p.publish("d", hashes("d", 10))
    time.sleep(5)
    c.admin("provider", "list")
    say("the first advertisement is now", c.state(first))
    got = c.count(before, p)
    return "absent" in got, "open and Healthy; 1000 hashes before the skip: %s; 500 after it: %s" % (got, c.count(after, p))


main(test)
