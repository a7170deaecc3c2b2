#!/usr/bin/env python3
"""A rebuild goes back to a stale head while the publisher's present server hangs for some seconds. Acknowledged content is lost, and removed content returns.

Trigger: a publisher has moved, and left its old server running with an old head. At the new address it has removed one context and added
another, and both are acknowledged. The new server then hangs for 12 s, during which the operator gives `provider reset --forget`.
With MODE=block the new server does not hang. It serves a newer head, and lacks that advertisement for those 12 s.

Promise (I24, B2, B4; ingestion.md, "How far a chain is read"): "If an address that used to serve the chain has just stopped responding,
the rebuild first waits 30 s for it."

Cause: chooseGoal (ingest/chain/rebuild.go) asks the new address through OtherHeads, which gives it 1 to 2 s, and then relies on AllHeard.
But headFetcher (ingest/fetch/client.go) notes no silence for an address in use that was hurried. So that address has neither a head nor
a failure, and the stale head passes for the only one. With MODE=block, chooseGoal drops the failure of leadsThrough as a stranger's,
although that address is in use, and delivered the live cursor.

CONTROL=1 has the new server refuse connections for those 12 s.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, old, new = Cluster().up(), Chain(), hashes("old", 20), hashes("new", 20)
    first, second = c.serve(chain), c.serve(chain)
    chain.ad(b"kept", hashes("kept", 20))
    chain.ad(b"old", old)
    c.publish(first)
    left = Chain(chain.key)
    left.blocks, left.head = dict(chain.blocks), chain.head
    first.chain = left
    chain.ad(b"old", remove=True)
    head = chain.ad(b"new", new)
    c.publish(second)

    def shown() -> tuple[int, int]:
        return c.found(old, chain.id), c.found(new, chain.id)

    wait("the move", lambda: shown() == (0, 20), 0)
    time.sleep(1)
    back = time.time() + 12
    if CONTROL:
        second.stop()
        threading.Timer(12, second.start).start()
    elif os.environ.get("MODE") == "block":
        head = chain.ad(b"newest", hashes("newest", 20))
        second.hook = lambda name, handler: name == str(head) and time.time() < back and handler.answer(404)
        c.announce(second)
    else:
        second.hook = lambda *_: time.sleep(max(back - time.time(), 0))
    order, wrong = c.forget(chain.id), None
    while time.time() < back or order.poll() is None and time.time() < back + 60:
        if (now := shown()) != (0, 20):
            wrong = now
        time.sleep(0.2)
    wait("the rebuild", lambda: succeeds(order, 1), 0)
    c.announce(second)
    until(lambda: shown() == (0, 20), 20, 0.5)
    seen = "the rebuild succeeded with %d of 20 removed hashes and %d of 20 acknowledged ones in answers. After the server is back and announces: %d and %d, and the head is %s"
    return bool(wrong), seen % (*(wrong or (0, 20)), *shown(), c.state(head))


main(test)
