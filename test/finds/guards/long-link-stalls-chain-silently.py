#!/usr/bin/env python3
"""A chunk within the 8 MiB limit, whose Next link is 5 MiB long, stops its chain with no reason, no log line and no cure.

The link goes into the step unchecked, so the catalog refuses the step for its size, and the worker retries for ever. Status says "queued"
and Healthy, and `provider skip` finds nothing to skip, so a later removal is never applied.
CONTROL=1 makes the link 1 MiB long: the chain then says which limit it waits at, and `provider skip` cures it.
"""

from kit import *


def test():
    cluster = Cluster()
    start_closed(cluster)
    port, p = cluster["worker-0"].port, RawPublisher(PORT + 30)
    allow(cluster, p.key)
    first = p.advertise([mh(b"first")], b"first")
    p.announce(port)
    if not acknowledged(port, first, 15):
        raise SetupFailed("no acknowledgement before the trigger")
    long_link = Cid(b"\x01\x71\0" + lp(b"a" * ((1 if CONTROL else 5) << 20)))
    p.advertise(p.put(cbor({"Entries": [mh(b"second")], "Next": long_link})), b"second")
    removal = p.advertise(NO_ENTRIES, b"first", remove=True)
    p.announce(port)
    time.sleep(20)
    chain = json.loads(call(port, "GET", "/sync/status/" + p.key.id)[1])
    skip = cluster.admin("provider", "skip", p.key.id, check=False)
    removed = acknowledged(port, removal, 15)
    return not removed and not chain.get("Reason"), "the chain is %r with the reason %r; skip exits %d; the later removal is %sacknowledged" % (
        chain["State"],
        chain.get("Reason", "")[-60:],
        skip.returncode,
        "" if removed else "not ",
    )


main(test, join_threads=False)
