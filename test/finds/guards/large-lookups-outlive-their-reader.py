#!/usr/bin/env python3
"""One address with 32 connections takes a node's memory without bound, and the work stays long after it has gone.

Each connection is a stream of protocol 3. It asks 8 x 1,024 lookups of about 1,250 candidates, reads what comes, hangs up after
0.3 s and connects again. A large lookup that waits for its slot is not counted as memory, and is not dropped when its reader goes.
The node is killed at CAP_MIB (default 1536) of resident memory, as a container's limit would. The documented bound is 256 MiB.
CONTROL=1 asks for about 600 candidates, which is not large.
"""

import re
from kit import *

CAP, SECONDS = int(os.environ.get("CAP_MIB", "1536")), int(os.environ.get("SECONDS_OF_LOAD", "120"))
UPGRADE = (
    b"GET /hushdex/v1/stream HTTP/1.1\r\nHost: index\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
)


def message(first):
    bits = 7 if CONTROL else 6
    queries = b"".join(bytes([bits, i << 8 - bits & 255]) for i in range(1024))
    m = b"\x03" + varint(first) + b"\x02\0" + varint(1024) + queries
    return b"\x82\xfe" + struct.pack(">H", len(m)) + b"\0\0\0\0" + m


def test():
    cluster = Cluster()
    start_closed(cluster)
    worker, port, provider = cluster["worker-0"].port, cluster["node-0"].port, RawPublisher(PORT + 30)
    allow(cluster, provider.key)
    for _ in range(8):
        ad = provider.advertise([mh(os.urandom(8)) for _ in range(10000)])
    provider.announce(worker)
    sized_up = lambda: json.loads(call(port, "GET", "/hushdex/v1/layout")[1])["keys"] > 70000
    if not acknowledged(worker, ad, 30) or not until(sized_up, 20):
        raise SetupFailed("the content was not ingested")
    requests = b"".join(message(1024 * i) for i in range(8))
    before, seen, began = cluster["node-0"].mib(), watch_memory(cluster["node-0"], CAP), time.time()
    over = lambda: time.time() > began + SECONDS or not cluster["node-0"].running()

    def reader():
        while not over():
            try:
                with socket.create_connection(("127.0.0.1", port), 5, ("127.0.0.9", 0)) as s:
                    s.sendall(UPGRADE)
                    s.recv(512)
                    s.sendall(requests)
                    leave = time.time() + 0.3
                    while time.time() < leave:
                        s.settimeout(max(leave - time.time(), 0.001))
                        s.recv(1 << 20)
            except OSError:
                pass

    def gauges():
        text = call(port, "GET", "/metrics")[1].decode()
        found = dict(re.findall(r"^hushdex_(lookups_open|lookups_held_bytes|reader_connections) (\S+)", text, re.M))
        print("%3.0f s: %d MiB," % (time.time() - began, cluster["node-0"].mib("VmRSS")), {k: int(float(v)) for k, v in found.items()}, flush=True)
        return float(found.get("lookups_open", 0))

    threads = [threading.Thread(target=reader, daemon=True) for _ in range(32)]
    for t in threads:
        t.start()
    while not until(over, 10):
        gauges()
    took = time.time() - began
    for t in threads:
        t.join()
    left = 0
    if cluster["node-0"].running():
        time.sleep(15)
        left = gauges()
    return seen["killed"] or left > 100000, "the node went from %d to %d MiB in %.0f s, and %s" % (
        before,
        seen["peak"],
        took,
        "passed the cap" if seen["killed"] else "had %d lookups open 15 s after their reader had gone" % left,
    )


main(test, join_threads=False)
