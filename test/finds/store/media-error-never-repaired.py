#!/usr/bin/env python3
"""Shows that a store file whose reads fail with ENODATA is never repaired.

ENODATA is what Linux gives a direct read of a bad sector (BLK_STS_MEDIUM), and the store reads with O_DIRECT. Only EIO counts as
damage. strace fails the plain reads of one entry file of node-1, which are those of the scrub and of merges. The node never copies
the file again, counts no corruption, and all its merges stop. CONTROL=1 gives EIO instead: the node mends itself. Needs strace.
"""

import glob
from kit import *


def test():
    c = planned(cache=1)
    v = "node-1"
    c.start().await_ready()
    publish_as(c, "p", "c", hex_hashes("c", 200000))
    time.sleep(8)  # the nodes flush
    files = lambda n: glob.glob(c.path(n) + "/data/store/*.hx")
    bad = max(files(v), key=os.path.getsize)
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-P",
            bad,
            "-e",
            "trace=preadv",
            "-e",
            "inject=preadv:error=" + ("EIO" if CONTROL else "ENODATA"),
            "-p",
            str(c[v].pid),
        ]
    )
    c.children.append(tracer)
    time.sleep(1)
    if tracer.poll() is not None:
        raise SetupFailed("strace cannot attach")
    for i in range(8):
        publish_as(c, "p", "d%d" % i, hex_hashes("d%d" % i, 30000))
        time.sleep(5)
    mended = until(lambda: not os.path.exists(bad) and c[v].ready(), 25)
    say(
        "store files:",
        {n: len(files(n)) for n in c.named("node")},
        " corruptions:",
        c[v].metric("hushdex_node_corruptions_total"),
        " disk_failing:",
        c[v].metric("hushdex_node_disk_failing"),
        " /ready:",
        c[v].get("/ready", 2)[0],
    )
    say(c.admin("status", check=False).text.splitlines()[0])
    return not mended, "the unreadable file was replaced" if mended else "after 65 s the unreadable file is still in use"


main(test)
