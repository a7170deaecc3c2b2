#!/usr/bin/env python3
"""From 80 ms away, a service finishes about two replacements a second. With more, the old content stays listed ever longer.

Trigger: a service replaces RATE (5) different contexts a second for a minute. The ingest URL is 80 ms away. There is no fault.
Promise (P5, P10): Run finishes replacements. The index itself acknowledges each first stage within seconds.
Cause: publisher/settle.go asks after each replacement by itself, one after another: once in recheck and twice in safeStage, for each stage.
No stage is appended until all have been asked after, and newer replacements wait for the whole batch. So each batch is larger than the last.
The control has no distance.
"""

from readers import *
from service import Service

RATE, SECS = int(os.environ.get("RATE", "5")), 60


def test() -> tuple[bool, str]:
    c, n = Cluster().plan().start().await_healthy(), RATE * SECS
    link = Balancer(c.take_port(), c.ingest_urls[0])
    link.delay = 0 if CONTROL else 0.04
    s = Service(c.root, link.url, c.take_port(2))
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("many", context="c", n=n).split()[-1])
    began = time.time()
    for i in range(n):
        time.sleep(max(0, began + i / RATE - time.time()))
        last = s.must("replace", context="c%d" % i, label="new%d" % i, n=1)
    began, old = time.time(), [hashes("c%d" % i, 1)[0] for i in range(n)]
    c.await_state(last)
    say("the last first stage is acknowledged after %.1f s, and %d old hashes are listed" % (time.time() - began, c.found(old, s.id)))
    until(lambda: not c.found(old, s.id), 300, 2)
    took = time.time() - began
    code, _ = s.call("wait", ad=last, timeout="190s")
    return took > 60, "old content is listed for %.0f s after the last replacement began, and Wait gives %d after %.0f s" % (took, code, time.time() - began)


main(test, join_threads=False)
