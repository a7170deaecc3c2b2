#!/usr/bin/env python3
"""A libp2p publisher moves to a new address with its key and its chain, announces it, and extends the chain there. While the old process runs, the
new address is never dialled: the additions and removals are not applied. Needs Go and SRC. TRANSPORT is tcp (default), quic or ws.
MODE=stale (default): the old one serves its old head. MODE=broken: it answers every request with an error.
MODE=newchain: as stale, and the publisher starts a new chain at the new address.
CONTROL=1: the same move between two HTTP addresses. A new chain must then wait until the operator accepts it."""

from p2p import *

MODE = os.environ.get("MODE", "stale")


def test():
    c = Cluster().up()
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "2s")
    serve = lambda ch: c.serve(ch) if CONTROL else Bridge(c, ch, os.environ.get("TRANSPORT", "tcp"))
    inner = lambda s: getattr(s, "server", s)
    old = seeded_chain()
    s = serve(old)
    a, b = hashes("a", 50), hashes("b", 50)
    old.ad(b"a", a)
    c.publish(s)
    time.sleep(3)
    new = Chain(old.key)
    if MODE != "newchain":
        new.blocks, new.head = dict(old.blocks), old.head
    new.ad(b"a", remove=True)
    ad = new.ad(b"b", b)
    t = serve(new)
    if MODE == "broken":
        inner(s).hook = lambda name, h: h.answer(500)
    if CONTROL and MODE == "newchain":
        c.announce(t)
        if not c.accept_when_asked(new, lambda: (c.found(a, old.id), c.found(b, old.id)) == (50, 0)):
            return True, "it does not wait for `provider accept`: %s" % c.chain_status(new)
    for _ in range(int(os.environ.get("ANNOUNCES", "6"))):
        c.announce(t)
        until(lambda: c.state(ad) == "acknowledged", 10)
    got, state, asked = (c.found(a, old.id), c.found(b, old.id)), c.state(ad), inner(t).requests
    print(c.chain_status(new))
    s.stop()
    c.await_state(ad, seconds=60)
    print("with the old process stopped:", c.found(a, old.id), "removed and", c.found(b, old.id), "new are found")
    return got != (0, 50), "%d of 50 removed and %d of 50 new hashes found; the advertisement is %s; the new address had %d requests" % (*got, state, asked)


main(test)
