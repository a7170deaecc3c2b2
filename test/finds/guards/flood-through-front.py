#!/usr/bin/env python3
"""One address that floods a front gets others' lookups refused, since a node takes a front's stream for one reader.

Three nodes share one core, and run for 10 ms in every 50, as under a CPU quota. Eight readers, each from its own address, ask the front
for 16 candidates at a time, 80 times a second in all. Every lookup of the flood is for about 600 candidates. MODE chooses its shape:
  posts (default)  64 connections, each with a POST of 256 lookups under way
  few              4 connections with 64 each
  singles          400 connections with one each
  large            32 connections with 16 each, for a hash in 3,000 contexts. Now one of the eight asks for that hash too.
SAME=1 sends the flood from the first reader's address. QUOTA=0 leaves the nodes their whole core. CONTROL=1 leaves the flood out.
The flood's own POSTs must get their answer or refusal within 5 s.
"""

import collections
import multiprocessing
import random

import hashlib

from kit import *

MODE, SECONDS = os.environ.get("MODE", "posts"), 12
CONNECTIONS, EACH = {"posts": (64, 256), "few": (4, 64), "singles": (400, 1), "large": (32, 16)}[MODE]
POPULAR = mh(b"popular")
POPULAR_KEY = int.from_bytes(hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0") + POPULAR).digest()[:2], "big")


def query(bits, key=None):
    """key is a key's first 16 bits. Without one, the bucket is any but the popular hash's."""
    while key is None:
        key = random.getrandbits(16)
        key = None if key >> 9 == POPULAR_KEY >> 9 else key
    return bytes([bits]) + (key >> 16 - bits << 16 - bits).to_bytes(2, "big")[: (bits + 7) // 8]


def ask(port, source, queries, pause, end, results):
    """Appends the status and the time of each POST. The status is 0 if there was no response in 10 s."""
    c = http.client.HTTPConnection("127.0.0.1", port, timeout=10, source_address=(source, 0))
    while time.time() < end:
        asked, began = queries(), time.time()
        try:
            c.request("POST", "/hushdex/v1/lookup", b"\x02\0" + varint(len(asked)) + b"".join(asked))
            r = c.getresponse()
            r.read()
            results.append((r.status, time.time() - began))
        except (OSError, http.client.HTTPException):
            results.append((0, time.time() - began))
            c.close()
        time.sleep(pause * 2 * random.random())


def together(readers):
    results = []
    threads = [threading.Thread(target=ask, args=(*r, results)) for r in readers]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    return collections.Counter(s for s, _ in results), max((took for _, took in results), default=0)


def flood(port, end, out):
    one = (lambda: query(random.randint(12, 16), POPULAR_KEY)) if MODE == "large" else lambda: query(7)
    source = "127.0.0.10" if os.environ.get("SAME") == "1" else "127.0.0.9"
    out.put(together([(port, source, lambda: [one() for _ in range(EACH)], 0, end)] * (0 if CONTROL else CONNECTIONS)))


def limit(pids, end):
    while time.time() < end and os.environ.get("QUOTA") != "0":
        for what, lasts in ((signal.SIGSTOP, 0.04), (signal.SIGCONT, 0.01)):
            for pid in pids:
                os.kill(pid, what)
            time.sleep(lasts)


def test():
    cluster = Cluster()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[1:])
    start_closed(cluster, node_wrap=("taskset", "-c", str(cores[0])))
    cluster.add("front", ["--cache-mib", "32"], "front").start()
    cluster.await_ready()
    worker, port, provider = cluster["worker-0"].port, cluster["front"].port, RawPublisher(PORT + 30)
    allow(cluster, provider.key)
    for _ in range(3000 if MODE == "large" else 0):
        provider.advertise([POPULAR])
    for _ in range(8):
        ad = provider.advertise([mh(os.urandom(8)) for _ in range(10000)])
    provider.announce(worker)
    if not acknowledged(worker, ad, 30) or not until(lambda: json.loads(call(port, "GET", "/hushdex/v1/layout")[1])["keys"] > 70000, 20):
        raise SetupFailed("the content was not ingested")
    end, out = time.time() + SECONDS, multiprocessing.Queue()
    multiprocessing.Process(target=flood, args=(port, end, out)).start()
    multiprocessing.Process(target=limit, args=([cluster["node-%d" % i].pid for i in range(3)], end)).start()
    usual, popular = lambda: [query(12)], lambda: [query(12, POPULAR_KEY)]
    honest, slowest = together([(port, "127.0.0.%d" % (10 + i), popular if MODE == "large" and i == 7 else usual, 0.1, end) for i in range(8)])
    flooded, flood_slowest = out.get()
    for name in ("front", "node-0"):
        print(name, [l for l in call(cluster[name].port, "GET", "/metrics")[1].decode().splitlines() if "refusals_total{" in l and not l.endswith(" 0")])
    return set(honest) != {200} or flood_slowest > 5, "others' statuses were %s, the slowest in %.2f s; the flood's %s, in %.2f s" % (
        dict(honest),
        slowest,
        dict(flooded),
        flood_slowest,
    )


main(test, join_threads=False)
