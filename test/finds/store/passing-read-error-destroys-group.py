#!/usr/bin/env python3
"""Shows that read errors which pass, with every byte intact on disk, make a group delete its only copies for good.

For 10 s, the reads of the three nodes' store files fail with EIO, as when shared or network storage is away for a moment.
Nothing on any disk is changed. Each node takes the first EIO for damage, and deletes the files at once, without reading
again and without asking whether any peer can supply them. Afterwards lookups fail and nothing is acknowledged, also after a restart.
--log-retention is 32 only to save time: by default the log is trimmed likewise past about 3 million hashes.
CONTROL=1 fails the reads of two nodes only, which then copy from the third. Needs strace.
"""

from kit import *


def test():
    c = planned(cache=2, catalog_flags=["--log-retention", "32"]).start().await_ready()
    for i in range(5):
        publish_as(c, "p", "c%d" % i, hex_hashes("c%d" % i, 200000))
    content = hex_hashes("c0", 200000, 0, 2000)
    time.sleep(6)  # the nodes flush
    if c.reasons(content)["found"] != 100:
        raise SetupFailed("the content was not found")
    size = lambda: [int(sh("du", "-sk", c.path(n) + "/data/store").split()[0]) for n in c.named("node")]
    say("KiB in each store:", size())
    tracers = [
        subprocess.Popen(
            ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=preadv,io_submit", "-e", "inject=preadv,io_submit:error=EIO", "-p", str(c[n].pid)]
        )
        for n in c.named("node")[: 2 if CONTROL else 3]
    ]
    c.children += tracers
    time.sleep(1)
    if any(t.poll() is not None for t in tracers):
        raise SetupFailed("strace cannot attach")
    end = time.time() + 9
    while time.time() < end:
        c.reasons(content, flags=["--timeout", "1s"])
    for t in tracers:
        t.terminate()
        t.wait()
    say("the disks work again; KiB in each store:", size())
    good = lambda: c.reasons(content, flags=["--timeout", "2s"])["found"] == 100 and all(node.ready() for node in c.nodes)
    if not until(good, 60, 2):
        say("restarting the nodes")
        for node in c.nodes:
            node.stop(None)
            node.start()
        until(good, 20, 2)
    got, acknowledged = c.reasons(content, flags=["--timeout", "2s"]), publish_as(c, "q", "later", hex_hashes("later", 10), timeout=8, check=False)
    say("KiB in each store:", size(), [node.get("/ready", 2)[1].strip() for node in c.nodes])
    return got["found"] < 100 or not acknowledged, "lookups of acknowledged content: %s; a new advertisement is %sacknowledged" % (
        dict(got),
        "" if acknowledged else "not ",
    )


main(test)
