#!/usr/bin/env python3
"""A publisher that moves to a server whose head takes 2.5 s is never followed, for as long as its old server answers.

Trigger: no fault. The publisher goes on with its chain at a new address, removes a context, adds another, and announces there again and again.
The old server is left running with the old head. The new one starts each answer for the head after 2.5 s, where 10 s are allowed.
With MODE=block its head is quick, and one advertisement takes 12 s, where 270 s are allowed.

Promise (P13, C15; providers.md, "Limits"): a move needs only an announce, and a limit that stops a chain is named in its status.

Cause: while the address in use has nothing new, others are asked only by Client.OtherHeads (ingest/fetch/client.go), which gives each 2 s in all,
for connecting, TLS and finding the path too. Unlike firstHead, it lets no request go on, and it drops the error.
And Client.block lets a request for a block go on past 10 s only at the address that is asked first, which is the old one.

CONTROL=1 stops the old server.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, old, new = Cluster().up(), Chain(), hashes("old", 20), hashes("new", 20)
    first, second = c.serve(chain), c.serve(chain)
    chain.ad(b"old", old)
    c.publish(first)
    left = Chain(chain.key)
    left.blocks, left.head = dict(chain.blocks), chain.head
    first.chain = left
    if CONTROL:
        first.stop()
    addrs = ["/ip4/127.0.0.1/tcp/%d/http" % second.port]
    chain.ad(b"old", remove=True, addrs=addrs)
    head, began = chain.ad(b"new", new, addrs=addrs), time.time()
    slow, seconds = (str(head), 12) if os.environ.get("MODE") == "block" else ("head", 2.5)
    second.hook = lambda name, _: name == slow and time.sleep(seconds)
    while c.state(head) != "acknowledged" and time.time() < began + 70:
        c.announce(second)
        time.sleep(5)
    removed, added = c.found(old, chain.id), c.found(new, chain.id)
    seen = "%.0f s after the move, %d of 20 removed hashes and %d of 20 new ones are found; the chain's reason is: %s"
    return removed > 0 or added < 20, seen % (time.time() - began, removed, added, c.chain_status(chain).get("Reason"))


main(test)
