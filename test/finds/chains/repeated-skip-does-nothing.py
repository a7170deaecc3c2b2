#!/usr/bin/env python3
"""`provider skip --ad` says "already done" for an order that went with a cancelled rebuild, and the next rebuild then waits there (I16, O26).

Trigger: a rebuild waits at an advertisement whose entries are gone. The operator skips it, cancels the rebuild, starts another, and repeats the skip
before that has come to the advertisement. CONTROL=1: the skip is repeated once the rebuild waits there.

Cause: unlessRepeated (tools/admin/skip.go) takes any line of the history for an order that is still in force.
"""

from rig import *


def test():
    c, chain = Cluster().up(), Chain()
    server = c.serve(chain)
    ads = [chain.ad(b"%d" % i, hashes(str(i), 50)) for i in range(3)]
    c.publish(server)
    server.missing = {str(chain.entries_of[ad]) for ad in ads[1:]}
    skip = lambda: c.admin("provider", "skip", chain.id, "--ad", str(ads[1]), check=False)
    c.forget(chain.id)
    wait("the first skip", lambda: skip().returncode == 0, 30, 0.05)
    time.sleep(1)
    c.admin("provider", "reset", chain.id, "--cancel")
    server.missing.remove(str(chain.entries_of[ads[2]]))
    order = c.forget(chain.id)
    wait("the second rebuild", lambda: c.rebuild(chain.id), 30, 0.05)
    if CONTROL:
        wait("its wait", lambda: "waiting" in c.rebuild(chain.id), 30, 0.05)
    said = wait("the second skip", lambda: (r := skip()).returncode == 0 and r.stdout, 30, 0.05)
    done = succeeds(order, 20)
    return not done, "skip said %r; the rebuild: %s" % (said[:30], "done" if done else c.rebuild(chain.id))


main(test)
