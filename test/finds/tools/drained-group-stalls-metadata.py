#!/usr/bin/env python3
"""After `group drain`, once the released nodes are switched off, /metadata for an unknown alias hangs a minute, and gives no 404.

Trigger: format ipni, two groups. One is drained, and its nodes, now spares, are stopped. CONTROL=1: they keep running.
Promise C9: with a majority of each group and of the catalog, lookups go on. Here every group is whole.
Cause: recall.Moment.Peers names the drained nodes, and Asker.advance gives ErrUnanswered for 70 s, on all three new owners.
"""

import hashlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import *

COUNT = int(os.environ.get("COUNT", "20"))


def scenario() -> tuple[bool, str]:
    c = Cluster()
    ingest, chain = c.plan(nodes=6, member_flags=["--format", "ipni"], cache=64, patience=90).start().await_healthy().workers[0].url, Chain()
    server, content = Server(chain, c.take_port()), hashes("content", 20)
    for i in range(20):
        chain.ad(b"%d" % i, content[i : i + 1])
    server.frozen_head = chain.signed_head()
    request(ingest + "/announce", *json_announce(chain.head, server.multiaddr()))
    wait("the acknowledgement", lambda: '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (ingest, chain.head), timeout=2)[1])
    say(c.admin("group", "drain", "2", "--wait").text)
    time.sleep(3)
    spares = [n["name"] for n in c.status()["nodes"] if not n.get("group")]
    leaving = [n for n in c.nodes if n.name in spares]
    wait("three spares in %s" % c.status()["nodes"], lambda: len(leaving) == 3, 0)
    url = next(n.url for n in c.nodes if n not in leaving)
    for n in [] if CONTROL else leaving:
        n.signal(signal.SIGTERM)
    time.sleep(5)

    def timed(path: str) -> tuple[int, int]:
        began = time.time()
        return fetch(url + path, timeout=75)[0], round(time.time() - began)

    def metadata(context: bytes) -> tuple[int, int]:
        return timed("/metadata/" + b58(hashlib.sha256(chain.key.raw_id + context).digest()))

    def encrypted(multihash: bytes) -> tuple[int, int]:
        return timed("/encrypted/multihash/" + b58(b"\x56\x20" + hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0") + multihash).digest()))

    with ThreadPoolExecutor(COUNT) as pool:
        asked, live = [pool.submit(metadata, b"unknown %d" % i) for i in range(COUNT)], Counter()
        for i in range(100):
            live.update([metadata(b"%d" % (i % 20)), encrypted(content[i % 20])])
            time.sleep(0.05)
    unknown = Counter(f.result() for f in asked)
    return any(status != 404 or took > 5 for status, took in unknown), "(status, seconds) for unknown aliases: %s; for live content: %s" % (
        dict(unknown),
        dict(live),
    )


main(scenario)
