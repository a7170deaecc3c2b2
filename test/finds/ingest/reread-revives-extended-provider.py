#!/usr/bin/env python3
"""An extended provider that was taken back returns for good when the chain is read again after a fork.

The chain lists extended provider E, and then clears the list, which is acknowledged. The publisher loses that last
advertisement and goes on from the one before: a fork, which undoes nothing, so E stays out. After `provider reset`
(MODE=reindex: `restore --reindex`) E is in every answer again. A context removed on the same branch stays out, as promised.
CONTROL=1: no fork."""

from rig import *


def test():
    c, p, e = Cluster().up(), Chain(), Key()
    s, hs, gone = c.serve(p), hashes("kept", 20), hashes("removed", 20)
    listing = [(p.key, ["/dns4/a.example/tcp/1"], b""), (e, ["/dns4/e.example/tcp/1"], HTTP)]
    p.ad(b"kept", hs)
    p.ad(b"removed", gone)
    base = p.ad(b"", extended=listing)
    c.publish(s)
    if c.found(hs, e.id) != 20:
        raise SetupFailed("E is not listed")
    p.ad(b"removed", remove=True)
    p.ad(b"", extended=[])
    c.publish(s)
    if not CONTROL:
        p.head = base
    p.ad(b"next", hashes("next", 5))
    c.publish(s)
    if c.found(hs, e.id) or c.found(gone, p.id):
        raise SetupFailed("not taken back")
    if os.environ.get("MODE") == "reindex":
        c.restore_reindex()
        c.open(60, 0.05, check=True)
    else:
        c.reset(p.id)
    c.await_state(p.head)
    back = c.found(hs, e.id)
    return back, "read again: the withdrawn extended provider is listed for %d of 20 hashes; %d of the removed context's 20 are found" % (
        back,
        c.found(gone, p.id),
    )


main(test)
