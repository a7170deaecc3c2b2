#!/usr/bin/env python3
"""A replacement never withdraws the old content while a service keeps adding to the same context.

Trigger: a service replaces a context, and goes on adding uploads to it, RATE (100) a second. Each is acknowledged within a second.
Promise (P5, P10; providers.md, "From a Go service"): "For a Change with Replace, Run adds the later stages. Wait returns once the new content is listed and the old is gone."
Cause: each addition also goes to the temporary context. appendStages (publisher/settle.go) reads the chain again after its wait, and needs a verdict on
every one of those, so the newest always holds it back. commit also gives way to any of them (errOvertaken).
CONTROL=1 adds the uploads to another context.
"""

from rig import *
from service import Service


def test() -> tuple[bool, str]:
    c, stop, old = Cluster().up(), threading.Event(), hashes("old", 5)
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("overwrite", context="site", label="old", n=5))
    uploads = []

    def upload() -> None:
        while not stop.wait(1 / float(os.environ.get("RATE", "100"))):
            uploads.append(s.must("add", context="other" if CONTROL else "site", n=1 + len(uploads) % 300))

    uploader = threading.Thread(target=upload, daemon=True)
    uploader.start()
    began = time.time()
    code, text = s.call("wait", ad=s.must("replace", context="site", label="new", n=5), timeout="90s")
    took, left = time.time() - began, c.found(old, s.id)
    state = c.state(uploads[max(len(uploads) - 30, 0)])
    stop.set()
    uploader.join()
    return left > 0, "after %.0f s, %d of 5 replaced hashes are listed; a recent upload is %s; Wait: %d %s" % (took, left, state, code, text)


main(test)
