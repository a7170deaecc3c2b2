#!/usr/bin/env python3
"""Shows that read errors which pass, with every byte intact on disk, make a group delete its only copies for good.

For 10 s, the reads of the three nodes' store files fail with EIO, as when shared or network storage is away for a moment.
Nothing on any disk is changed. Each node takes the first EIO for damage, and deletes the files at once, without reading
again and without asking whether any peer can supply them. Afterwards lookups fail and nothing is acknowledged, also after a restart.
--log-retention is 32 only to save time: by default the log is trimmed likewise past about 3 million hashes.
CONTROL=1 fails the reads of two nodes only, which then copy from the third. Needs strace.
"""

from hx import *


def test(c):
    c.up()
    for i in range(5):
        c.must_publish("p", "c%d" % i, hashes("c%d" % i, 200000))
    content = hashes("c0", 200000, 0, 2000)
    time.sleep(6)  # the nodes flush
    if c.check(content)["found"] != 100:
        raise SetupFailed("the content was not found")
    size = lambda: [int(sh("du", "-sk", c.dir(n) + "/data/store").split()[0]) for n in c.nodes]
    say("KiB in each store:", size())
    tracers = [
        subprocess.Popen(
            ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=preadv,io_submit", "-e", "inject=preadv,io_submit:error=EIO", "-p", str(c.procs[n].pid)]
        )
        for n in c.nodes[: 2 if CONTROL else 3]
    ]
    c.extra += tracers
    time.sleep(1)
    if any(t.poll() is not None for t in tracers):
        raise SetupFailed("strace cannot attach")
    end = time.time() + 9
    while time.time() < end:
        c.check(content, None, "--timeout", "1s")
    for t in tracers:
        t.terminate()
        t.wait()
    say("the disks work again; KiB in each store:", size())
    good = lambda: c.check(content, None, "--timeout", "2s")["found"] == 100 and all(map(c.ready, c.nodes))
    if not until(good, 60, 2):
        say("restarting the nodes")
        for n in c.nodes:
            c.stop(n, signal.SIGTERM)
            c.start(n)
        until(good, 20, 2)
    got, acknowledged = c.check(content, None, "--timeout", "2s"), c.publish("q", "later", hashes("later", 10), timeout=8)
    say("KiB in each store:", size(), [c.get(n, "/ready")[1].strip() for n in c.nodes])
    return got["found"] < 100 or not acknowledged, "lookups of acknowledged content: %s; a new advertisement is %sacknowledged" % (
        dict(got),
        "" if acknowledged else "not ",
    )


main(test, cache=2, catalog_flags=["--log-retention", "32"])
