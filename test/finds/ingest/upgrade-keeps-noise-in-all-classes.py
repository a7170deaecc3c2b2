#!/usr/bin/env python3
"""After an upgrade, a provider of random metadata is still stopped for good, by its first context with a plain new transport.

Trigger: the provider of random-metadata-stops-chain has reached its limit under 949f21bb. The upgrade gets its chain going. It then offers one
context over HTTP, and removes another.
Promise (I28; ingestion.md): the defaults never stop an honest provider; "Metadata that has only known transports always keeps its own class."
Cause: classify now keeps noise out of the last four classes, but 949f21bb has filled them, with one context each, and nothing frees them.
CONTROL=1 runs the new program from the start.
"""

import hashlib

from batches import offer_batches
from rig import *


def test() -> tuple[bool, str]:
    c, chain, withdrawn = Cluster().up(release=None if CONTROL else os.environ["OLD_BIN_949F21B"]), Chain(), hashes("withdrawn", 5)
    server = c.serve(chain)
    server.hook = lambda *_: False
    offer_batches(server)
    chain.ad(b"withdrawn", withdrawn)
    c.publish(server)
    for i in range(1, 22001):
        chain.ad(b"upload-%d" % i, hashes("upload-%d" % i, 1), metadata=hashlib.sha256(b"record-%d" % i).digest())
        if i % 1000 == 0:
            c.announce(server)
    if not CONTROL:
        wait("the old release's limit", lambda: c.chain_status(chain).get("State") == "waiting", 90, 0.05)
        say(c.chain_status(chain))
        c.upgrade()
        for process in c.procs:
            process.start()
        c.announce(server)
    c.await_state(chain.head, seconds=90)
    chain.ad(b"site", hashes("site", 5), metadata=HTTP)
    chain.ad(b"withdrawn", remove=True)
    c.announce(server)
    through = until(lambda: c.state(chain.head) == "acknowledged", 20, 0.5)
    status = c.chain_status(chain)
    return not through, "%d of 5 withdrawn hashes are listed. The chain is %s %s" % (c.found(withdrawn, chain.id), status["State"], status.get("Reason", ""))


main(test)
