#!/usr/bin/env python3
"""While a service keeps replacing some contexts, Run never finishes the replacement of any other, so that one's old content stays listed.

Trigger: a service replaces each of 200 contexts every 20 s, which it keeps up with easily. The workers are down for 20 s. Well after that, it replaces "site" once.
MODE=hot has no fault: one context is replaced ten times a second. CONTROL=1 sends as many replacements, with the same outage, but each to a context of its own.
Promise (P5, P10; docs/providers.md): "For a Change with Replace, Run adds the later stages. Wait returns once the new content is listed and the old is gone."
Cause: finishReplacements (publisher/finish.go) confines settling.run to the families that were open when it began, and run returns only at a
moment when none of those targets has any replacement under way, later ones included. No other replacement is looked at until then.
"""

from rig import *
from service import Service

CONTEXTS = 1 if os.environ.get("MODE") == "hot" else 200


def test() -> tuple[bool, str]:
    c = Cluster().up()
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("add", context="site", n=5))
    stop = threading.Event()

    def feed() -> None:
        i, began = 0, time.time()
        while not stop.wait(max(0, began + i / 10 - time.time())):
            s.call("replace", context="feed%d" % (i if CONTROL else i % CONTEXTS), label="v%d" % i, n=3)
            i += 1

    threading.Thread(target=feed, daemon=True).start()
    time.sleep(3)
    if CONTEXTS > 1:
        for worker in c.workers:
            worker.kill()
        time.sleep(20)
        for worker in c.workers:
            worker.start()
        s.must("wait", ad=s.must("add", context="upload", n=1))
        time.sleep(10)
    began, ad = time.time(), s.must("replace", context="site", label="new", n=5)
    c.await_state(ad)
    first = time.time() - began
    code, said = s.call("wait", ad=ad, timeout="70s")
    took, old = time.time() - began, c.found(hashes("site", 5), s.id)
    stop.set()
    began = time.time()
    after = s.call("wait", ad=ad, timeout="60s")[0]
    seen = "stage 1 was acknowledged in %.1f s; after %.0f s Wait gives %d %s, and %d of 5 old hashes are listed; once the others pause, Wait gives %d in %.1f s; log: %r"
    return code != 200 or old > 0, seen % (first, took, code, said, old, after, time.time() - began, s.log())


main(test)
