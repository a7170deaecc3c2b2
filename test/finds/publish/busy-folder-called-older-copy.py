#!/usr/bin/env python3
"""If a chain has ever forked, `publish --replace` fails while a service adds to its context. The one true folder is called an older copy.

Trigger: a service once restored its folder. Long after, it adds RATE (100) uploads a second to a context, which the command replaces in the same folder.
MODE=service: the service replaces it, which fails likewise until a retry is lucky. CONTROL=1 leaves out the old fork.
Promise (P5, P9): a run takes a replacement to its end, and several processes may use one folder.
Cause: stopLacking (publisher/lacking.go) compares the index's count of now with a tail that was read before the wait.
So it takes the folder's own newer additions for a lost branch's.
"""

from rig import *
from service import Service


def test() -> tuple[bool, str]:
    c, stop, old = Cluster().up(), threading.Event(), hashes("old", 5)
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("add", context="logo", n=1))
    shutil.copytree(s.dir, c.root + "/backup")
    s.must("wait", ad=s.must("add", context="lost", n=1))
    s.kill()
    if not CONTROL:
        shutil.rmtree(s.dir)
        os.rename(c.root + "/backup", s.dir)
    s.start()
    s.must("wait", ad=s.must("overwrite", context="site", label="old", n=5))

    def upload() -> None:
        count = 0
        while not stop.wait(1 / float(os.environ.get("RATE", "100"))):
            s.must("add", context="site", n=1 + (count := count + 1) % 300)

    uploader = threading.Thread(target=upload, daemon=True)
    uploader.start()
    began = time.time()
    if os.environ.get("MODE") != "service":
        run = c.run(
            "publish", "--ingest", s.ingest, "--dir", s.dir, "--url", s.url, "--timeout", "70s", "--context", "site", "--replace", cid_of("new"), check=False
        )
        said = "publish exits with %d: %s" % (run.returncode, run.stderr[-250:])
    else:
        said = "Wait gives %d %s" % s.call("wait", ad=s.must("replace", context="site", label="new", n=5), timeout="70s")
    took, left = time.time() - began, c.found(old, s.id)
    stop.set()
    uploader.join()
    print(s.log())
    return left > 0, "after %.0f s, %d of 5 replaced hashes are listed; %s" % (took, left, said)


main(test)
