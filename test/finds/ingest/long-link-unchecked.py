#!/usr/bin/env python3
"""A link of megabytes in a DAG-CBOR block goes into the catalog unchecked: it hangs its chain unseen, or swells status and memory.

MODE=hang (default): a chunk's Next is an inline link of 5 MiB. It becomes the step's resume point, the catalog refuses the step as too
  large, and the worker retries for ever. The chain never shows `waiting` or a reason, so `skip` cannot help, and its later removal never applies.
MODE=swell: 30 publishers each have a PreviousID of 1 MB. It is stored as the chain's Blocked, and 16 readers of /sync/status
  then take a worker past 1 GiB. An open index admits 10,000 publishers.
CONTROL=1: the links have 200 bytes, also past the limit. The chain waits, names the limit and is freed by the removal."""

from rig import *


def inline(size):
    return Cid(b"\x01\x71\x00" + lp(os.urandom(200 if CONTROL else size)))


def hang(c):
    p = Chain()
    s, hs = c.serve(p), hashes("old", 20)
    p.ad(b"c", hs)
    c.publish(s)
    p.ad(b"c", p.put({"Entries": hashes("new", 10), "Next": inline(5 << 20)}))
    removal = p.ad(b"c", remove=True)
    c.announce(s)
    until(lambda: c.state(removal) == "acknowledged", 40)
    status = c.chain_status(p)
    return c.state(removal) != "acknowledged", "the chain is %s with reason %r; its removal is %s, and %d of 20 hashes are found" % (
        status.get("State"),
        status.get("Reason"),
        c.state(removal),
        c.found(hs, p.id),
    )


def swell(c):
    for _ in range(30):
        p = Chain()
        p.head = inline(1000000)
        p.ad(b"c", hashes("h", 1))
        c.announce(c.serve(p))
        c.await_state(p.head, "waiting")
    sizes = []
    readers = [threading.Thread(target=lambda: sizes.append(len(request(c.ingest_urls[0] + "/sync/status", timeout=60)[1]))) for _ in range(16)]
    [r.start() for r in readers]
    [r.join() for r in readers]
    peak = [int(l.split()[1]) >> 10 for l in open("/proc/%d/status" % c["ingest-1"].pid) if l.startswith("VmHWM")][0]
    return max(sizes) > 1 << 20, "/sync/status has %d bytes for 30 publishers, and the worker's peak memory is %d MiB" % (max(sizes), peak)


main(lambda: (swell if os.environ.get("MODE") == "swell" else hang)(Cluster().up()))
