#!/usr/bin/env python3
"""A provider that keeps changing a long bucket has it read again in every round, by every lookup that waits.

PROVIDERS (default 1) each list 15 hashes of an honest hash's bucket in 2,400 contexts, and then add a context ten times a second.
Three nodes with 1 MiB of cache share one core. 32 readers, each from its own address, ask them for that bucket, 200 times a second in all.
Every lookup must be answered, and nine in ten within a second. CONTROL=1 leaves the bucket unchanged.
"""

import collections
import random
from concurrent.futures import ThreadPoolExecutor

import hashlib

from kit import *

PROVIDERS, SECONDS, BITS = int(os.environ.get("PROVIDERS", "1")), 10, 12


def bucket(h):
    return int.from_bytes(hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0") + h).digest()[:2], "big") >> 16 - BITS


def test():
    cluster = Cluster()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[1:])
    start_closed(cluster, node_wrap=("taskset", "-c", str(cores[0])), cache=1)
    worker, honest, others = cluster["worker-0"].port, RawPublisher(PORT + 30), [RawPublisher(PORT + 31 + i) for i in range(PROVIDERS)]
    allow(cluster, honest.key, *(p.key for p in others))
    for _ in range(6):
        honest.advertise([mh(os.urandom(8)) for _ in range(10000)])
    near = [h for h in (mh(b"%d" % i) for i in range(200_000)) if bucket(h) == 0][:16]
    honest.advertise(near[:1])
    for p in [honest, *others]:
        for _ in range(0 if p is honest else 2400):
            p.advertise(near[1:])
        p.announce(worker)
    if not all(acknowledged(worker, p.head, 60) for p in [honest, *others]):
        raise SetupFailed("the content was not ingested: %s" % ad_status(worker, others[0].head))
    time.sleep(5)  # until it is in files
    end, results = time.time() + SECONDS, []

    def read(i):
        c = http.client.HTTPConnection("127.0.0.1", cluster["node-%d" % (i % 3)].port, timeout=10, source_address=("127.0.0.%d" % (10 + i), 0))
        while time.time() < end:
            began = time.time()
            c.request("POST", "/hushdex/v1/lookup", b"\x02\0\x01" + bytes([BITS, 0, 0]))
            r = c.getresponse()
            r.read()
            results.append((time.time() - began, r.status))
            time.sleep(max(0, began + 0.32 * random.random() - time.time()))

    with ThreadPoolExecutor(32) as pool:
        readers = [pool.submit(read, i) for i in range(32)]
        while time.time() < end and not CONTROL:
            for p in others:
                p.advertise(near[1:2])
                p.announce(worker)
            time.sleep(0.1)
        for reader in readers:
            reader.result()
    results.sort()
    statuses, usual, slow = collections.Counter(s for _, s in results), results[len(results) // 2][0], results[len(results) * 9 // 10][0]
    return set(statuses) != {200} or slow > 1, "statuses %s; half within %.3f s, nine in ten within %.3f s" % (dict(statuses), usual, slow)


main(test, join_threads=False)
