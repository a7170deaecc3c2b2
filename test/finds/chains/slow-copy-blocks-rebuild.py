#!/usr/bin/env python3
"""A rebuild to a publisher's earlier head never ends while another of its addresses is merely slow.

Trigger: a publisher serves its chain at two addresses, and lists the first in its advertisements. It goes back
one advertisement, and announces that. The operator runs `provider reset --forget`. The second address answers every request rightly, after 3 s.
Promise (I24; ingestion.md, "How far a chain is read"): the rebuild reads up to the head, and waits 30 s for an address that has just stopped responding.
Cause: chooseGoal calls OtherHeads, which gives up on the slow address after 2 s and starts awaitHead, even if it has just taken that address's late answer.
AllHeard comes next, and counts an awaited address as unheard. So it fails in every round.
CONTROL=1 lets the second address answer at once.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, dropped = Cluster().up(), Chain(), hashes("dropped", 5)
    home, copy = c.serve(chain), c.serve(chain)
    addrs = ["/ip4/127.0.0.1/tcp/%d/http" % home.port]
    chain.ad(b"first", hashes("first", 5), addrs=addrs)
    back = chain.ad(b"kept", hashes("kept", 5), addrs=addrs)
    chain.ad(b"dropped", dropped, addrs=addrs)
    c.publish(home)
    c.announce(copy)
    wait("a request to the second address", lambda: copy.requests, 20, 0.05)
    time.sleep(2)
    if not CONTROL:
        copy.hook = lambda *_: time.sleep(3)
    chain.head = back
    c.announce(home)
    order = c.forget(chain.id)
    time.sleep(2)
    c.announce(home)
    done = succeeds(order, 120)
    return not done, "the rebuild %s; %d of 5 dropped hashes are listed" % (
        "succeeded" if done else "after 120 s is " + c.rebuild(chain.id),
        c.found(dropped, chain.id),
    )


main(test)
