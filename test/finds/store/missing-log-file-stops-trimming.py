#!/usr/bin/env python3
"""Shows that a running node or member never trims its log again once one of the log's files has gone missing.

The oldest file of node-1's write-ahead log, and of catalog-3's log, is deleted while they run. Every later trim stops
at that file with ENOENT, so the log grows with all that is ingested until the disk is full or the process is restarted.
The member also finds no damage, since it reads through its open descriptor. CONTROL=1 deletes nothing.
"""

import glob
from kit import *


def test():
    c = planned(catalog_flags=["--log-retention", "32"]).start().await_ready()
    logs = lambda n: sorted(glob.glob(c.path(n) + "/**/*.wal", recursive=True))
    mib = lambda n: sum(os.path.getsize(f) for f in logs(n)) >> 20
    harmed = {"node-1", "catalog-3"} if CONTROL else set()
    for i in range(30):
        publish_as(c, "p", "c%d" % i, hex_hashes("c%d" % i, 200000))
        for n in {"node-1", "catalog-3"} - harmed:
            if len(logs(n)) > 1:
                os.remove(logs(n)[0])
                harmed.add(n)
                say("deleted the oldest log file of", n)
    time.sleep(12)
    publish_as(c, "p", "last", hex_hashes("last", 10))
    time.sleep(8)
    say("MiB of log:", {n: mib(n) for n in c.named("node") + c.named("catalog")})
    say("ready:", c["node-1"].ready(), c["catalog-3"].ready(), " status exits with", c.admin("status", check=False).returncode)
    for n in "node-1", "catalog-3":
        say(n, [line[30:200] for line in c[n].read_log().splitlines() if "level=ERROR" in line][:1])
    return mib("node-1") > 64 or mib(
        "catalog-3"
    ) > 32 + 32, "node-1 has %d MiB of log (node-2: %d), and catalog-3 has %d (catalog-2: %d) with --log-retention 32" % (
        mib("node-1"),
        mib("node-2"),
        mib("catalog-3"),
        mib("catalog-2"),
    )


main(test)
