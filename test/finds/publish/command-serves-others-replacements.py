#!/usr/bin/env python3
"""`hushdex publish` never ends beside a service that keeps replacing other contexts, and says "no acknowledgement" of content that lookups show.

Trigger: a service replaces RATE (20) contexts a second, each only once. The command adds one CID to another context of the same folder. No fault.
CONTROL=1: the service adds to those contexts instead.
Promise (P2, P9): "`hushdex publish --dir` may use the same folder at the same time". Settle returns "once all that it had advertised by the call is in force".
Cause: settling.run (publisher/settle.go) goes round again whenever appendStages has moved any replacement on, also one that is not in `mine`.
"""

from rig import *
from service import Service

RATE = float(os.environ.get("RATE", "20"))


def test() -> tuple[bool, str]:
    c = Cluster().up()
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("add", context="first", n=1))

    def feed() -> None:
        for i in range(10_000):
            s.call("replace" if not CONTROL else "add", context="site%d" % i, label="v%d" % i, n=1)
            time.sleep(1 / RATE)

    threading.Thread(target=feed, daemon=True).start()
    time.sleep(2)
    began = time.time()
    r = c.run("publish", "--ingest", s.ingest, "--dir", s.dir, "--url", s.url, "--timeout", "60s", "--context", "logo", cid_of("logo/0"), check=False)
    seen = "publish exits with %d after %.0f s, and %d of its 1 hash is listed: %s"
    return r.returncode != 0, seen % (r.returncode, time.time() - began, c.found(hashes("logo", 1), s.id), r.stderr[-130:])


main(test)
