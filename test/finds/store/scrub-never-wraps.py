#!/usr/bin/env python3
"""Shows that under steady ingestion the scrub never ends a pass, so damage in an older file is never found.

The scrub takes files by rising number, and starts again only when no newer file exists. Merges make newer files faster than
it reads. One bit of node-1's file of records is changed while about 6,000 hashes a second come in. The scrub then verifies
twice the store's size without reading that file.
CONTROL=1 stops the ingestion when the bit is changed. Takes about 5 minutes.
"""

import threading
from kit import *


def test():
    c = planned()
    v = "node-1"
    c.start().await_ready()
    publish_as(c, "p", "c", hex_hashes("c", 100))  # too many for a small context
    time.sleep(6)  # the first flush writes the records to file 1
    records = c.path(v) + "/data/store/00000001.hx"
    publish_as(c, "p", "c", hex_hashes("load", 3000000), timeout=120)
    stop = threading.Event()

    def ingest():
        for i in range(1000):
            publish_as(c, "p", "c", hex_hashes("c%d" % i, 30000), check=False)
            if stop.wait(4.6):
                return

    thread = threading.Thread(target=ingest, daemon=True)
    thread.start()
    m = lambda name: c[v].metric("hushdex_node_" + name)
    time.sleep(25)  # past the quick start of a pass
    if CONTROL:
        stop.set()
    with open(records, "r+b") as f:
        byte = f.read(11)[10]
        f.seek(10)
        f.write(bytes([byte ^ 1]))
        os.fsync(f.fileno())
    began, before = time.time(), m("scrubbed_bytes_total")
    say("changed a bit; the store has %d MiB" % (m("disk_bytes") / 2**20))
    enough = lambda: not CONTROL and m("scrubbed_bytes_total") - before > 2 * m("disk_bytes")
    until(lambda: m("corruptions_total") > 0 or enough(), 400, 1)
    found = m("corruptions_total") > 0
    took, scrubbed, size = time.time() - began, (m("scrubbed_bytes_total") - before) / 2**20, m("disk_bytes") / 2**20
    stop.set()
    thread.join()
    if found:
        return False, "the damage was found after %d s and %d MiB of scrubbing" % (took, scrubbed)
    if not os.path.exists(records):
        raise SetupFailed("a merge replaced the file")
    return True, "in %d s the scrub read %d MiB of a store that has grown to %d MiB, and never the damaged file" % (took, scrubbed, size)


main(test)
