#!/usr/bin/env python3
"""In a folder that 949f21bb wrote, the new package confirms a removal, and the content stays listed.

Trigger: under 949f21bb, a service starts a replacement, and then removes and refills that context in one call, as in overwrite-outlives-removal.
It is rebuilt with the new package, removes the context, and waits for that.
Promise (B4, P10, O29): once Wait returns nil for a removal, the provider no longer appears for those hashes.
Cause: 949f21bb added the content to the temporary context after removing that. Only Settle clears such a context (refilled, in publisher/stray.go).
Run skips it (appendStages, with families set), and Remove does not withdraw it.
Needs OLD_BIN_949F21B, with that release's source. CONTROL=1 leaves out the replacement.
"""

from rig import *
from service import Service


def test() -> tuple[bool, str]:
    c = Cluster().up()
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    os.mkdir(c.root + "/old")
    os.environ["SRC"] = os.environ["OLD_BIN_949F21B"]
    new, s.program = s.program, Service(c.root + "/old", "", 0).program
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("add", context="site", n=5))
    if not CONTROL:
        s.must("replace", context="site", label="second", n=5)
    s.must("wait", ad=s.must("overwrite", context="site", label="third", n=5))
    s.kill()
    s.program = new
    s.start()
    s.must("wait", ad=s.must("remove", context="site"))
    until(lambda: not c.found(hashes("third", 5), s.id), 65, 1)
    left = c.found(hashes("third", 5), s.id)
    return left > 0, "%d of 5 removed hashes are listed" % left


main(test)
