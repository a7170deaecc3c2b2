#!/usr/bin/env python3
"""A provider moves its chain to a new HTTP address, as providers.md says, and leaves the old server running. The entries of its first advertisement
there get 503 for 5 s, and are then acknowledged. Every later advertisement, a removal too, is declined as a fork, though it extends the chain.
MODE=crash: the workers are killed and restarted in the middle of those entries, and nothing gets 503. CONTROL=1: no fault."""

from rig import *


def test():
    c, old, hs = Cluster().up(), Chain(), hashes("a", 50)
    old.ad(b"a", hs)
    c.publish(c.serve(old))
    new = Chain(old.key)
    new.blocks, new.head = dict(old.blocks), old.head
    asked, crash = threading.Event(), os.environ.get("MODE") == "crash"
    added = hashes("b", 16384 * 12 + 1 if crash else 50)
    s, first = c.serve(new), new.ad(b"b", added)
    chunk = str(new.chunks(added[-1:] if crash else added))
    if not CONTROL:
        s.hook = lambda name, h: name == chunk and (asked.set() or (time.sleep(4) if crash else h.answer(503)))
    c.announce(s)
    if not CONTROL:
        wait("a request for the entries", asked.is_set, 20, 0.05)
        time.sleep(2 if crash else 5)
        for n in c.named("ingest") if crash else ():
            c[n].kill()
        s.hook = None
        for n in c.named("ingest") if crash else ():
            c[n].start()
    c.await_state(first)
    time.sleep(1)
    removal = new.ad(b"a", remove=True)
    for _ in range(int(os.environ.get("TRIES", 4))):
        c.announce(s)
        if until(lambda: c.state(removal) == "acknowledged", 10, 0.2):
            break
    print(c.chain_status(new))
    left = c.found(hs, old.id)
    return left > 0, "the removal is %s, and %d of 50 removed hashes are found" % (c.state(removal), left)


main(test)
