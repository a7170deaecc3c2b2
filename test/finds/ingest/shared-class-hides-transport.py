#!/usr/bin/env python3
"""A default answer omits a provider's HTTP transport, although three of its classes are free.

Trigger: the provider of random-metadata-stops-chain offers one site over HTTP and, in 100 newer contexts, over Bitswap. Both metadata are well formed,
and end with a field of a private code.
Promise (C7; ingestion.md): "Every answer keeps each protocol by which a provider offers the content", and even in opaque metadata "known transports count".
Cause: classes.joinShared tries a class for the known transports with the limit of 12, which noise has always reached by then. So both contexts
fall into the class of no protocol.
CONTROL=1 leaves out the private field.
"""

import hashlib

from batches import offer_batches
from rig import *


def test() -> tuple[bool, str]:
    c, chain = Cluster().up(), Chain()
    server = c.serve(chain)
    server.hook = lambda *_: False
    offer_batches(server)
    for i in range(1, 40001):
        chain.ad(b"upload-%d" % i, hashes("upload-%d" % i, 1), metadata=hashlib.sha256(b"record-%d" % i).digest())
        if i % 1000 == 0:
            c.announce(server)
    field = b"" if CONTROL else varint(0x300001) + lp(b"eu")
    for i, transport in enumerate([HTTP] + [BITSWAP] * 100):
        chain.ad(b"site-%d" % i, [mh(b"site")], metadata=transport + field)
    c.publish(server)
    answer = json.loads(c.run("find", "--json", "--index", c.find_urls[0], cid_of("site")).stdout)
    say(str(answer)[:500], str(answer)[-300:])
    protocols = {name for record in answer["records"] for name in record["protocols"]}
    return not any("http" in name for name in protocols), "the default answer has %d records, with %s" % (len(answer["records"]), sorted(protocols))


main(test)
