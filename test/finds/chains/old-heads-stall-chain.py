#!/usr/bin/env python3
"""A stranger announces 24 addresses for a healthy provider. Each replays one of the provider's old signed heads, which the index has applied,
and takes 9 s over any block. The worker asks each of them in turn for its advertisement, and meanwhile applies nothing: a removal that the provider
announces and serves at home waits for minutes. CONTROL=1: the stranger's addresses answer at once."""

from rig import *

N = int(os.environ.get("N", "24"))


def test():
    c = Cluster().up()
    true = Chain()
    hs = hashes("a", 50)
    heads = [true.ad(b"c%d" % i, hashes("c%d" % i, 1)) for i in range(N)]
    true.ad(b"a", hs)
    s = c.serve(true)
    c.publish(s)
    others = [c.serve(true) for _ in heads]
    for t, head in zip(others, heads):
        t.frozen_head = true.signed_head(head)
        t.hook = lambda name, h: name != "head" and not CONTROL and time.sleep(9)
    body = json.dumps({"Cid": {"/": str(true.head)}, "Addrs": [b64(t.multiaddr()) for t in others]}).encode()
    wait("announce", lambda: c.ask_worker("/announce", body, "PUT", {"Content-Type": "application/json"})[0] == 204, 30, 0.05)
    time.sleep(3)
    ad, began = true.ad(b"a", remove=True), time.time()
    c.announce(s)
    until(lambda: c.state(ad) == "acknowledged", int(os.environ.get("WAIT", "90")), 0.2)
    took, left = time.time() - began, c.found(hs, true.id)
    print(c.chain_status(true))
    return left > 0, "after %.1f s the removal is %s, and %d of 50 removed hashes are found" % (took, c.state(ad), left)


main(test)
