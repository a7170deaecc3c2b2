#!/usr/bin/env python3
"""A service whose ingest URL was changed never finishes a replacement, and logs nothing. The replaced content stays listed.

Trigger: a service with ShareChain saves a replacement while its ingest URL is dead, and is restarted with one that works.
  MODE=worker (the default): there is one index. The first URL is a dead worker's, which the folder has never reached, and the second another worker's.
  MODE=index: the first index has gone for good, and the service moves to a new one.
  MODE=upgrade: no URL changes during the replacement. Release 949f21bb began it, in a folder that once published to a staging index. Needs OLD_BIN_949F21B, with source.
CONTROL=1: the service has had the working URL all along.
Promise (P5, P10, B4): any later run continues a replacement; Run adds the later stages, and logs its failures.
Cause: chain.owedTo (publisher/finish.go) leaves a replacement to any other URL that indexes.json has ever listed, unless both have given the same name.
Nothing takes a URL off that list, and finishReplacements says nothing of what it leaves.
"""

from rig import *
from service import Service

MODE = os.environ.get("MODE", "worker")


def test() -> tuple[bool, str]:
    os.environ["SHARE"] = "1"
    c = Cluster().up()
    first = c if MODE == "worker" else Cluster().up(port=PORT + 100)
    working = c.ingest_urls[1]
    s = Service(c.root, working if CONTROL else first.ingest_urls[0], PORT + 40)
    new = s.program
    if MODE == "upgrade":
        os.mkdir(c.root + "/old")
        os.environ["SRC"] = os.environ["OLD_BIN_949F21B"]
        s.program = Service(c.root + "/old", "", 0).program
    if MODE == "worker":
        c[c.named("ingest")[0]].kill()
    s.start()
    c.children.append(s)
    added = s.must("add", context="site", n=5)
    if MODE != "worker":
        s.must("wait", ad=added)
        first.close()
    if MODE == "upgrade":
        s.kill()
        s.ingest = working
        s.start()
        s.must("wait", ad=s.must("add", context="other", n=1))
    ad = s.must("replace", context="site", label="second", n=5)
    s.kill()
    s.ingest, s.program = working, new
    s.start()
    s.must("wait", ad=s.must("add", context="later", n=1))
    until(lambda: not c.found(hashes("site", 5), s.id), 62, 1)
    outcome = s.call("wait", ad=ad, timeout="3s")
    old = c.found(hashes("site", 5), s.id)
    return old > 0, "%d of 5 replaced hashes are listed; Wait gives %s; the log: %r" % (old, outcome, s.log()[-200:])


main(test)
