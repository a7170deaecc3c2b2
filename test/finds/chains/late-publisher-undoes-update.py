#!/usr/bin/env python3
"""After --delete-after, an earlier publisher that returns late undoes an acknowledged update by the later one (C1).

Publisher A adds a context with Bitswap and an extended provider. Later, publisher B updates that context without entries.
Both are down for longer than --delete-after. B announces first, then A. Lookups give what A said, for good.
MODE=metadata (default): B changes the metadata to HTTP. MODE=extended, in which B clears the extended providers, holds. CONTROL=1: A announces first."""

from rig import *

MODE = os.environ.get("MODE", "metadata")


def test():
    c, p, e, a, b, other = Cluster().up(), Key(), Key(), Chain(), Chain(), Chain()
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "1s", "--delete-after", "4s")
    sa, sb, so, content = c.serve(a), c.serve(b), c.serve(other), hashes("content", 5)
    other.ad(b"other", hashes("other", 5))
    c.publish(so)
    for k in a, b:
        c.admin("provider", "allow-publisher", p.id, k.id)
    a.ad(b"deal", content, provider=p.id, extended=[(p, [], b""), (e, ["/dns4/e.example/tcp/1"], BITSWAP)] if MODE == "extended" else None)
    c.publish(sa)
    first = c.records(content)[0]
    b.ad(b"deal", provider=p.id, **({"extended": []} if MODE == "extended" else {"metadata": HTTP}))
    c.publish(sb)
    before = c.records(content)[0]
    if before == first:
        raise SetupFailed("the update changed nothing")
    sa.stop(), sb.stop()
    c.await_deletion(p.id)
    for s in (sa, sb) if CONTROL else (sb, sa):
        s.start()
        c.announce(s)
        until(lambda: c.state(s.chain.head) in ("acknowledged", "skipped"), 20)
    c.await_state(a.head), c.await_state(b.head)
    time.sleep(5)
    after = c.records(content)[0]
    print("before the deletion:", before, "\nafter:", after)
    return after != before, "B's update is %s, and lookups give %s" % (
        c.state(b.head),
        "it" if after == before else "what it replaced" if after == first else after,
    )


main(test)
