#!/usr/bin/env python3
"""A service that publishes to one index finishes a replacement that another index is still waiting at. Content then vanishes there.

Trigger: one folder is shared with two indexes, by a Publisher for each. A context of 5 hashes is replaced by those and 95 more. The second index has a quota of 50.
Its operator skips the advertisement that exceeds that.
Promise (P5): a replacement keeps content in both old and new listed throughout, even if it is short of quota.
Cause: Run now finishes the replacements of any process (publisher/finish.go), and asks only its own index whether the first stage is in force.
CONTROL=1 stops the first index's service before the replacement.
"""

from rig import *
from service import Service


def test() -> tuple[bool, str]:
    os.environ["SHARE"] = "1"
    a, b, kept = Cluster().up(), Cluster().up(port=PORT + 100), hashes("site", 5)
    first, second = Service(a.root, a.ingest_urls[0], PORT + 40), Service(a.root, b.ingest_urls[0], PORT + 42)
    for s in (first, second):
        s.start()
        a.children.append(s)
        s.must("wait", ad=s.must("add", context="site", n=5))
    b.admin("provider", "quota", second.id, "--hashes", "50")
    if CONTROL:
        first.kill()
    ad = second.must("replace", context="site", label="site", n=100)
    b.await_state(ad, "waiting")
    b.admin("provider", "skip", second.id)
    until(lambda: b.found(kept, second.id) < 5, 20, 0.5)
    time.sleep(10)
    got = b.found(kept, second.id)
    return got < 5, "the second index lists %d of the 5 hashes that are in both old and new; the first stage is %s; the chain: %s" % (
        got,
        b.state(ad),
        b.worker_json("/sync/status/" + second.id).get("Reason"),
    )


main(test)
