#!/usr/bin/env python3
"""A service that was restored from a backup removes a context. Wait returns nil, and that context's content stays listed for good. Nothing is logged.

Trigger: the service's machine is lost while a replacement of "site" is in its first stage, and the folder is restored from a copy made before that.
The service then removes "site". MODE=replace replaces it instead. CONTROL=1 makes the same change with `hushdex publish`, on the same restored folder.
Promise (B4, P7, P10): Wait "returns once every lookup shows it", and for a replacement "once the new content is listed and the old is gone".
Cause: only Settle clears the temporary contexts of a lost branch. settling.run (publisher/settle.go) skips clearStrays when Run calls it (families != nil),
although Append has noted them as obsolete. For a plain Remove, Append does not ask at all, and sweep looks only for those that the folder has.
"""

from rig import *
from service import Service

REPLACE = os.environ.get("MODE") == "replace"


def test() -> tuple[bool, str]:
    c = Cluster().up()
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("add", context="other", n=1))
    s.must("wait", ad=s.must("add", context="site", n=5))
    shutil.copytree(s.dir, s.dir + ".backup")
    first = s.must("replace", context="site", label="site", n=6)  # the same five files, and a new one
    wait("the first stage", lambda: len(c.worker_json("/providers/%s/contexts" % s.id)["Contexts"]) == 3, 20, 0.05)
    s.kill()
    c.await_state(first)
    shutil.rmtree(s.dir)
    os.rename(s.dir + ".backup", s.dir)
    s.start()
    if CONTROL:
        c.run(
            "publish", "--ingest", s.ingest, "--dir", s.dir, "--url", s.url, "--context", "site", *(["--replace", cid_of("new/0")] if REPLACE else ["--remove"])
        )
    else:
        s.must("wait", ad=s.must("replace", context="site", label="new", n=1) if REPLACE else s.must("remove", context="site"))
    until(lambda: not c.found(hashes("site", 5), s.id), 65, 2)
    listed, contexts = c.found(hashes("site", 5), s.id), [base64.b64decode(x["ContextID"]) for x in c.worker_json("/providers/%s/contexts" % s.id)["Contexts"]]
    return listed > 0, "%d of the site's first 5 hashes are listed after the change was confirmed; contexts: %s; the service's log: %r" % (
        listed,
        contexts,
        s.log(),
    )


main(test)
