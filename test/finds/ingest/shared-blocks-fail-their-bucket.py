#!/usr/bin/env python3
"""Blocks that very many uploads share must fail no default lookup, of themselves or of another provider's content in their bucket.

Each of PROVIDERS (2) has ADS (45,000) uploads that all hold the same BLOCKS (2), which lie in one bucket. Lookups run during
the uploads, and again after every node has restarted. FORMAT is the index's.
"""

import hashlib
import itertools
import multiprocessing
from multiprocessing.synchronize import Event

from batches import offer_batches
from rig import *

PROVIDERS, ADS, BLOCKS = (int(os.environ.get(name, usual)) for name, usual in (("PROVIDERS", 2), ("ADS", 45000), ("BLOCKS", 2)))


def in_one_bucket(count: int) -> list[bytes]:
    salt, candidates = b"CR_DOUBLEHASH".ljust(64, b"\0"), (mh(b"%d" % i) for i in itertools.count())
    return list(itertools.islice((h for h in candidates if hashlib.sha256(salt + h).digest() < b"\0\0\x40"), count))


def upload(c: Cluster, number: int, shared: list[bytes], done: Event) -> None:
    server = Server(chain := Chain(Key("provider %d" % number)), PORT + 100 + number)
    server.hook = lambda *_: False
    offer_batches(server)
    for made in range(1, ADS + 1):
        chain.ad(b"%d" % made, [mh(b"%d/%d" % (number, made)), *shared])
        if made % 1000 == 0 or made == ADS:
            c.announce(server)
    if (
        until(lambda: c.state(chain.head) == "acknowledged" or "quota" in c.chain_status(chain).get("Reason", ""), 300, 0.5)
        and c.state(chain.head) == "acknowledged"
    ):
        done.set()
    else:
        print(c.chain_status(chain))


def test() -> tuple[bool, str]:
    c, honest = Cluster().up("--format", os.environ.get("FORMAT", "compact")), Chain()
    neighbour, *shared = in_one_bucket(1 + BLOCKS)
    done = [multiprocessing.Event() for _ in range(PROVIDERS)]
    uploaders = [multiprocessing.Process(target=upload, args=(c, n, shared, done[n]), daemon=True) for n in range(PROVIDERS)]
    for uploader in uploaders:
        uploader.start()
    honest.ad(b"neighbour", [neighbour])
    c.publish(c.serve(honest))
    wait("the first upload", lambda: c.records(shared[:1])[0], 60, 0.05)
    times, failures = [], []

    def look_up() -> None:
        for h in neighbour, shared[0]:
            began = time.time()
            found = c.run("find", *[word for url in c.find_urls for word in ("--index", url)], str(Cid(b"\x01\x55" + h)), check=False)
            times.append(time.time() - began)
            if found.returncode:
                failures.append(found.stderr)
                say(sum(p["Contexts"] for p in c.worker_json("/providers")), "contexts:", found.stderr.strip())

    while any(uploader.is_alive() for uploader in uploaders):
        look_up()
        time.sleep(1)
    peak = max(int(open("/proc/%d/status" % node.pid).read().split("VmHWM:")[1].split()[0]) >> 10 for node in c.nodes)
    for node in c.nodes:
        node.kill()
        node.start()
    wait("the nodes to return", lambda: c.try_records([mh(b"0/1")]), 120, 0.05)
    look_up()
    through = sum(event.is_set() for event in done)
    seen = "%d of %d chains are through; %d of %d lookups failed, and the slowest took %.1f s; a node had up to %d MiB"
    return through < PROVIDERS or bool(failures), seen % (through, PROVIDERS, len(failures), len(times), max(times), peak)


main(test)
