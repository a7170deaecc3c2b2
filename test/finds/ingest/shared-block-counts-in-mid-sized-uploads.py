#!/usr/bin/env python3
"""One shared block still stops an honest provider at the crowding quota, if its uploads have 128 blocks or a few more (32 MiB in the usual chunks).

Trigger: ADS (75,000) uploads of 128 hashes each hold the empty file. To save time, the quota is CROWDING (22,000). The default lasts for about 230,000.
CONTROL=1: each upload has 127 hashes.
Promise (I28): the defaults never stop an honest provider, and one block may be in 2 million contexts.
Cause: usage.spread (ledger/spread.go) calls countUnshared only if a region has more than the run's share, which is 1 from 128 hashes on.
So the block counts in full whenever it is alone in its region, in 61% of uploads. The region then gains 1.10 an upload, and is allowed 1.
"""

from batches import offer_batches
from rig import *


def test() -> tuple[bool, str]:
    c, chain = Cluster().up(), Chain()
    server = c.serve(chain)
    server.hook = lambda *_: False
    offer_batches(server)
    chain.ad(b"first", hashes("first", 1))
    c.publish(server)
    c.admin("provider", "quota", chain.id, "--crowding", os.environ.get("CROWDING", "22000"))

    def stopped() -> bool:
        return "quota" in c.chain_status(chain).get("Reason", "")

    for made in range(1, int(os.environ.get("ADS", 75000)) + 1):
        chain.ad(b"%d" % made, [mh(b""), *hashes(str(made), 126 if CONTROL else 127)])
        if made % 1000 == 0:
            c.announce(server)
            if stopped():
                break
    wait("the chain", lambda: stopped() or c.state(chain.head) == "acknowledged", 120, 0.05)
    return stopped(), "%d uploads are in; %s" % (c.worker_json("/providers/" + chain.id)["Contexts"], c.chain_status(chain).get("Reason", "none waits"))


main(test)
