#!/usr/bin/env python3
# Shows that a backup taken just after all members restart (by SIGTERM) lacks takedowns that had succeeded, with exit 0, and
# that admin/orders is replaced by the same older state. The new leader answers from its table, which is up to a minute old,
# before it has applied its log again. The restore, as the manual gives it, then serves the content.
# CONTROL=1 waits 10 s before the backup. YOUNG=1 leaves out the first minute's wait: the backup is then of an empty table.
from rig import *
import re

SIZE = int(os.environ.get("SIZE", "50000"))


def test():
    c = Cluster().plan().start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("listed", SIZE)
    p.publish("site", content[-1000:])
    with open(c.path("list"), "w") as f:
        f.write("\n".join(cids_of(content)))
    time.sleep(0 if os.environ.get("YOUNG") == "1" else 63)  # members write their tables out once a minute
    c.admin("content", "deny", "--file", c.path("list"))
    for attempt in range(1, 4 if CONTROL else 11):
        c.stop(c.members)
        c.start()
        time.sleep(10 * CONTROL)
        r = c.admin("catalog", "backup", c.path("backup"), check=False)
        if r.returncode:
            continue
        held = [len(set(re.findall(rb"bafkrei[a-z2-7]{52}", open(f, "rb").read()))) for f in (c.path("backup"), c.orders())]
        say(
            "a backup of %d bytes; denials in it and in admin/orders:" % os.path.getsize(c.path("backup")),
            held,
            sorted(os.listdir(os.path.dirname(c.orders()))),
        )
        if min(held) < SIZE:
            before = c.await_healthy().count(content[-1000:], p)
            c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
            c.open()
            return (
                True,
                "in try %d, of %d takedowns that had succeeded the backup has %d and admin/orders %d; a sample was %s before the restore, and %s after"
                % (attempt, SIZE, *held, before, c.count(content[-1000:], p)),
            )
    return False, "no backup or admin/orders lacked a takedown in %d tries" % attempt


main(test)
