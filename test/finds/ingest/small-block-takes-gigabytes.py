#!/usr/bin/env python3
"""One publisher with one block of 1 MB makes a worker take gigabytes, which is its end on a small machine.

200 advertisements name the same entries block: DAG-CBOR with a list of a million empty maps, within every stated limit. It is no
chunk, so the worker builds a general tree of it to see whether it is a HAMT, for up to 32 advertisements at once. The workers run
with GOMEMLIMIT=512MiB, so this is not just lazy collection. The script stops at 1.5 GiB.
CONTROL=1: the block has one byte string of the same size, and is rejected just the same."""

from rig import *


def test():
    os.environ["GOMEMLIMIT"] = "512MiB"
    c, p = Cluster().up(), Chain()
    link = p.put({"x": bytes(1000000) if CONTROL else [{}] * 1000000})
    for i in range(200):
        p.ad(b"c%d" % i, link)

    def peak():
        if not all(worker.running() for worker in c.workers):
            return 1 << 20
        return max(int(l.split()[1]) >> 10 for worker in c.workers for l in open("/proc/%d/status" % worker.pid) if l.startswith("VmHWM"))

    c.announce(c.serve(p))
    until(lambda: peak() > 1536 or c.state(p.head) == "rejected", 120)
    return peak() > 1536, "a worker's peak memory is %d MiB, for one chain; the manual gives about 400 MiB for 210" % peak()


main(test)
