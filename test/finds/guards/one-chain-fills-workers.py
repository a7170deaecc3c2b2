#!/usr/bin/env python3
"""One allowed provider takes gigabytes of its worker's memory with one chain, and then of the worker that takes the chain over.

Its first address answers 404 for entry chunks. The worker then asks its 31 other addresses at once, for up to 32 advertisements at once,
and each answers with 8 MiB of gzipped zeros that it never finishes. None of that counts in the chain's budget.
Each worker is killed at CAP_MIB (default 2048) of resident memory, as a container's limit would. CONTROL=1 announces 2 addresses, not 32.
"""

import zlib
from kit import *

CAP = int(os.environ.get("CAP_MIB", "2048"))


def test():
    cluster = Cluster()
    start_closed(cluster, workers=2)
    p = RawPublisher(PORT + 30)
    allow(cluster, p.key)
    seen = [watch_memory(cluster["worker-%d" % i], CAP) for i in range(2)]
    for _ in range(40):  # which widen the window
        p.advertise([mh(os.urandom(8))])
    hanging = set()
    for _ in range(64):
        chunk = link_to(os.urandom(8))
        hanging.add(str(chunk))
        p.advertise(chunk)
    packer = zlib.compressobj(9, wbits=31)
    zeros = packer.compress(bytes((8 << 20) - 1)) + packer.flush(zlib.Z_SYNC_FLUSH)

    def hook(handler, name):
        if name not in hanging or handler.path.startswith("/p0/"):
            return False
        handler.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\n\r\n" + zeros)
        handler.close_connection = True
        handler.rfile.read(1)
        return True

    p.hook = hook
    addrs = [http_addr(p.port) + varint(481) + lp(b"p%d" % i) for i in range(2 if CONTROL else 32)]
    began = time.time()
    if p.announce(cluster["worker-0"].port, addrs)[0] != 204:
        raise SetupFailed("the announce was refused")
    until(lambda: all(s["killed"] for s in seen), 45)
    killed = sum(s["killed"] for s in seen)
    return killed > 0, "%d of 2 workers passed the cap within %.0f s of one announce; their peaks were %s MiB" % (
        killed,
        time.time() - began,
        [s["peak"] for s in seen],
    )


main(test, join_threads=False)
