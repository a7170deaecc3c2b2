#!/usr/bin/env python3
"""A second `provider import`, now with --earlier, deletes acknowledged content and says "Ready for readers".

The earlier publisher added and removed context "site", and the present one added it again. The first run has no --earlier, and ends with
"Name those with --earlier". The operator does. The command refuses a late --earlier only if the PRESENT chain has removed something,
so the old removal is applied on top. CONTROL=1 names the earlier publisher in both runs."""

from rig import *


def test():
    c = Cluster().plan(worker_flags=[]).start().await_healthy()
    earlier, present, content = Publisher(c, "earlier"), Publisher(c, "provider"), hashes("site", 100)
    earlier.add("site", hashes("old site", 100), provider=present.key)
    earlier.add("kept", hashes("kept", 100), provider=present.key)
    earlier.add("site", remove=True, provider=present.key)
    last = present.add("site", content)
    indexer = Publisher(c, "the other indexer")
    info = {"AddrInfo": {"ID": present.id}, "Publisher": {"ID": present.id, "Addrs": [present.multiaddr()]}, "LastAdvertisement": {"/": last}}
    indexer.answer = lambda path: (200, json.dumps([info] if path == "/providers" else info).encode())
    command = ["provider", "import", "http://127.0.0.1:%d" % indexer.port]
    named = ["--earlier", "%s=%s/p2p/%s" % (present.id, earlier.multiaddr(), earlier.id)]
    first = c.admin(*command, *(named if CONTROL else []), check=CONTROL)
    if not CONTROL:
        if first.returncode != 1:
            return True, "without --earlier the index is not ready, but the first run exited with %d" % first.returncode
        c.admin("catalog", "open")
    if c.count(content, present) != {"found": 100}:
        raise SetupFailed("the first run did not bring the content")
    second = c.admin(*command, *named, check=False)
    time.sleep(3)
    got = c.count(content, present)
    return "absent" in got, "the second run exited with %d, ready: %s; the advertisement is %s; its 100 hashes: %s" % (
        second.returncode,
        "Ready for readers" in second.stdout,
        c.state(last),
        got,
    )


main(test)
