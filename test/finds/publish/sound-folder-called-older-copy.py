#!/usr/bin/env python3
"""A folder that was never restored is told that it "is an older copy". Its replacement never ends, and every run exits with 2.

Trigger: a large first stage waits at the quota with some pieces committed. The operator skips it and raises the quota, and the provider adds the same content again.
MODE=reset resets instead, and holds. CONTROL=1 only raises the quota.
Promise (P2, P5): any later run continues a replacement.
Cause: the index counts the pieces and the whole. Since 8f8f2675, safeStage (publisher/lacking.go) compares counts before the third stage on an unforked chain too.
"""

from rig import *
from service import Service

N, MODE = int(os.environ.get("N", "1500000")), os.environ.get("MODE", "skip")


def test() -> tuple[bool, str]:
    c = Cluster().up()
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("add", context="site", n=5))
    c.admin("provider", "quota", "--hashes", str(N - 10))
    s.must("replace", context="site", label="site", n=N)
    wait("the quota", lambda: "quota" in str(c.chain_status(s)), 90, 0.05)
    if not CONTROL:
        c.admin("provider", MODE, s.id)
        time.sleep(3)
    c.admin("provider", "quota", "--hashes", str(N * 10))
    if MODE == "skip":
        s.must("wait", ad=s.must("add", context="site", n=N))
    r = c.run("publish", "--ingest", s.ingest, "--dir", s.dir, "--url", s.url, "--timeout", "80s", check=False)
    contexts = [(base64.b64decode(x["ContextID"])[:9], x["Hashes"]) for x in c.worker_json("/providers/%s/contexts" % s.id)["Contexts"]]
    return r.returncode != 0, "exit %d; %s: %s" % (r.returncode, contexts, r.stderr[-170:])


main(test)
