#!/usr/bin/env python3
"""One address that no policy allows makes a closed worker take gigabytes, with announces within the 1 MiB limit.

Each announce has one address of 520,000 two-byte components, which the worker parses whole before it looks at its length.
The worker is killed at CAP_MIB (default 2048) of resident memory, as a container's limit would. The documented bound is 256 MiB of requests.
CONTROL=1 sends announces of the same size, with the bytes in ExtraData.
"""

from kit import *

CONNECTIONS, CAP = int(os.environ.get("CONNECTIONS", "128")), int(os.environ.get("CAP_MIB", "2048"))


def test():
    cluster = Cluster()
    start_closed(cluster, flags=())  # the closed defaults
    port, key, head = cluster["worker-0"].port, Key(), link_to(b"any")
    filler, suffix = varint(480) * 520000, varint(421) + lp(key.raw_id)
    body = cbor([head, [http_addr(PORT + 39) + suffix], filler] if CONTROL else [head, [filler + suffix], b""])
    assert len(body) < 1 << 20
    before, seen, codes = cluster["worker-0"].mib(), watch_memory(cluster["worker-0"], CAP), {}
    began = time.time()

    def send():
        while time.time() < began + 20 and cluster["worker-0"].running():
            code = call(port, "PUT", "/announce", body, source="127.0.0.9", timeout=30)[0]
            codes[code] = codes.get(code, 0) + 1

    threads = [threading.Thread(target=send, daemon=True) for _ in range(CONNECTIONS)]
    for t in threads:
        t.start()
    until(lambda: not cluster["worker-0"].running(), 20)
    took = time.time() - began
    for t in threads:
        t.join()
    return seen["killed"], "%d connections took the worker from %d to %d MiB in %.1f s%s; statuses %s" % (
        CONNECTIONS,
        before,
        seen["peak"],
        took,
        ", past the cap of %d" % CAP if seen["killed"] else "",
        codes,
    )


main(test, join_threads=False)
