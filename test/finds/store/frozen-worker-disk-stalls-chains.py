#!/usr/bin/env python3
"""Shows that one worker whose disk hangs stops the ingestion of its publishers, and that no other worker takes them over.

The file system of ingest-2, one of two workers, is frozen (fsfreeze). Nothing in its folder is needed, but it waits to write
its file of keys, and goes on sending heartbeats. Its publishers get no acknowledgement for as long as the disk hangs, while
its /ready is 200 and status says Healthy. CONTROL=1 stops that whole process (SIGSTOP) instead: the other takes over in seconds.
Needs root. Takes about 80 s.
"""

from concurrent.futures import ThreadPoolExecutor
from kit import *

private_namespaces()


def test():
    c = planned(workers=2)
    c.loop_disk(c["ingest-2"], 128)
    c.start().await_ready()
    time.sleep(2)
    providers = ["p%d" % i for i in range(12)]

    def publish_all(context):
        with ThreadPoolExecutor(len(providers)) as pool:
            return list(pool.map(lambda p: publish_as(c, p, context, hex_hashes(p + context, 1000), timeout=70, check=False), providers))

    if not all(publish_all("before")):
        raise SetupFailed("publish failed")
    if CONTROL:
        c["ingest-2"].signal(signal.SIGSTOP)
    else:
        sh("fsfreeze", "-f", c.path("ingest-2"))
    began = time.time()
    stuck = publish_all("after").count(False)
    took = time.time() - began
    code, text = c.admin("status", check=False).outcome
    say("/ready of ingest-2:", c["ingest-2"].get("/ready", 2)[0], " status exits with %d:" % code, text.splitlines()[0])
    if not CONTROL:
        sh("fsfreeze", "-u", c.path("ingest-2"))
    return stuck > 0, "%d of %d publishers had no acknowledgement after %d s" % (stuck, len(providers), took)


main(test)
