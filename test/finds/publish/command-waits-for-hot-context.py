#!/usr/bin/env python3
"""`hushdex publish` exits with 2, "no acknowledgement", for content that lookups show, beside a service that keeps replacing one other context.

Trigger: a service replaces one context RATE (20) times a second. The command adds one CID to another. No fault. CONTROL=1: the service adds instead.
Promise (P2, P9): the command may use the folder at the same time.
Cause: settling.run (publisher/settle.go) matches `mine` by family and target, so for Settle each later replacement of that context counts as its own.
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
            s.call("replace" if not CONTROL else "add", context="site", label="v%d" % i, n=1)
            time.sleep(1 / RATE)

    threading.Thread(target=feed, daemon=True).start()
    time.sleep(2)
    began = time.time()
    r = c.run("publish", "--ingest", s.ingest, "--dir", s.dir, "--url", s.url, "--timeout", "30s", "--context", "logo", cid_of("logo/0"), check=False)
    seen = "publish exits with %d after %.0f s, and %d of its 1 hash is listed: %s"
    return r.returncode != 0, seen % (r.returncode, time.time() - began, c.found(hashes("logo", 1), s.id), r.stderr[-130:])


main(test)
