#!/usr/bin/env python3
"""`hushdex publish` from a restored folder removes the only copy of an acknowledged upload, and exits with 0.

Trigger: a service replaces "site", and adds an upload to it, for which Wait returns nil. The second stage empties the context, and waits at the quota.
The machine is lost, and the folder is restored from before the replacement. CONTROL=1 keeps the folder.
Promise (B1, P7): the run itself says "What the other chain published stays listed", and no change ever withdrew the upload.
Cause: settling.clear (publisher/stray.go) takes the old content for all that the target held. An addition during the replacement is then only in the stray.
A run with a change is saved by stillHeld, since the index has then seen a fork. This one has no change, like `--serve`.
"""

from rig import *
from service import Service


def test() -> tuple[bool, str]:
    c = Cluster().up()
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    s.start()
    c.children.append(s)
    c.admin("provider", "quota", "--hashes", "80")
    s.must("wait", ad=s.must("overwrite", context="site", label="old", n=5))
    s.must("wait", ad=s.must("add", context="other", n=1))
    shutil.copytree(s.dir, s.dir + ".before")
    s.must("replace", context="site", label="new", n=50)
    s.must("wait", ad=s.must("add", context="site", n=3))
    wait("the second stage to wait", lambda: "quota" in c.worker_json("/sync/status/" + s.id).get("Reason", ""), 20, 0.05)
    before = c.found(hashes("site", 3), s.id)
    s.kill()
    if not CONTROL:
        shutil.rmtree(s.dir)
        os.rename(s.dir + ".before", s.dir)
    c.admin("provider", "quota", "--hashes", "1000")
    r = c.run("publish", "--ingest", s.ingest, "--dir", s.dir, "--listen", "127.0.0.1:%d" % s.port, check=False)
    say(r.stderr)
    after = c.found(hashes("site", 3), s.id)
    return after < before, "a run without a change exits with %d; the acknowledged upload had %d of 3 hashes listed, and now has %d" % (
        r.returncode,
        before,
        after,
    )


main(test)
