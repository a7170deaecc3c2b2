#!/usr/bin/env python3
"""Providers that search for the hashes of one bucket of a small index fail every default lookup there. One is enough.

An honest provider has 128 hashes, so that prefixes have 3 bits and the search is short. PROVIDERS (default 13) others then share
1,070,000 hashes whose keys start with three zeros. A reader looks up the honest hashes with `hushdex find`.
CONTROL=1 gives them 500,000.
"""

from concurrent.futures import ProcessPoolExecutor

import hashlib

from kit import *

PROVIDERS, TOTAL = int(os.environ.get("PROVIDERS", "13")), 500_000 if CONTROL else 1_070_000
DOUBLE = hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0"))


def search(count):
    found, start, i = [], b"\x12\x20" + os.urandom(24), 0
    while len(found) < count:
        second, candidate, i = DOUBLE.copy(), start + i.to_bytes(8, "big"), i + 1
        second.update(candidate)
        if second.digest()[0] < 32:
            found.append(candidate)
    return cbor({"Entries": found})


def test():
    cluster = Cluster()
    with ProcessPoolExecutor(4) as pool:
        chunks = list(pool.map(search, [10000] * (TOTAL // 10000)))
    start_closed(cluster)
    worker, honest, others = cluster["worker-0"].port, RawPublisher(PORT + 30), [RawPublisher(PORT + 31 + i) for i in range(PROVIDERS)]
    allow(cluster, honest.key, *(p.key for p in others))
    hashes = [mh(b"%d" % i) for i in range(128)]
    honest.advertise(hashes)
    for i, chunk in enumerate(chunks):
        p = others[i % PROVIDERS]
        p.advertise(p.put(chunk))
    for p in [honest, *others]:
        p.announce(worker)
    until(lambda: all(ad_status(worker, p.head)["Indexed"] for p in [honest, *others]), 20)
    if not ad_status(worker, honest.head)["Indexed"]:
        raise SetupFailed("the honest content was not ingested")
    time.sleep(1)
    url, cids = "http://127.0.0.1:%d" % cluster["node-0"].port, "".join("%s\n" % Cid(b"\x01\x55" + h) for h in hashes)
    print("keys:", json.loads(call(cluster["node-0"].port, "GET", "/hushdex/v1/layout")[1])["keys"], [ad_status(worker, p.head) for p in others[:1]])
    lines = subprocess.run([HUSHDEX, "find", "--index", url, "--json"], input=cids, capture_output=True, text=True, timeout=30).stdout.splitlines()
    errors = [line["error"] for line in map(json.loads, lines) if "error" in line]
    if len(lines) != len(hashes):
        raise SetupFailed("find gave %d lines" % len(lines))
    return bool(errors), "%d of %d lookups of honest content failed: %s" % (len(errors), len(hashes), set(errors) or "")


main(test, join_threads=False)
