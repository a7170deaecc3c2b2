#!/usr/bin/env python3
"""After an upgrade in the middle of a reindex by release 92966d8, `catalog open` succeeds although a chain is not back.

One publisher is down during the reindex, and the old `open` refuses for it. After the documented upgrade, the new `open` lists nothing and
opens without --force, and the provider's acknowledged content reads as "nobody has it".
CONTROL=1 upgrades before the restore instead."""

from rig import *


def test():
    c = Cluster().plan(program=os.path.join(os.environ["OLD_BIN_92966D8"], "hushdex")).start()
    away, there, content = Publisher(c, "away"), Publisher(c, "there"), hashes("content", 200)
    away.publish("site", content)
    there.publish("site", hashes("other", 20))
    c.admin("catalog", "backup", c.path("backup"))
    away.down = True
    if CONTROL:
        c.program = HUSHDEX
    c.restore(c.path("backup"), "--reindex", *(["--accept-rollback"] if CONTROL else []))
    time.sleep(4)
    if c.open(1):
        raise SetupFailed("the index opened before the upgrade")
    c.stop(c.procs)
    c.program = HUSHDEX
    c.start()
    if not c.open(15):
        return False, "the index stays closed while the chain is not back"
    seen = c.count(content, away)
    say(c.admin("provider", "list", quiet=True).stdout)
    return "absent" in seen, "opened without --force: %s; status says %s" % (seen, c.status().get("problems") or "Healthy")


main(test)
