#!/usr/bin/env python3
"""After --delete-after, an old removal that is read again wipes the record of a later one, and removed content returns (B4, C1, I13).

Publisher A adds a context, removes it, and adds it again. Publisher B takes over. Both are down for longer than --delete-after.
B returns and removes the context, which is acknowledged. Then A returns. CONTROL=1: A never removed that context."""

from rig import *


def test():
    c, p, a, b, other, content = Cluster().up(), Key(), Chain(), Chain(), Chain(), hashes("content", 20)
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "1s", "--delete-after", "4s")
    sa, sb = c.serve(a), c.serve(b)
    other.ad(b"other", hashes("other", 5))
    c.publish(c.serve(other))
    for k in a, b:
        c.admin("provider", "allow-publisher", p.id, k.id)
    first = b"another" if CONTROL else b"deal"
    a.ad(first, hashes("first", 5), provider=p.id)
    a.ad(first, remove=True, provider=p.id)
    a.ad(b"deal", content, provider=p.id)
    c.publish(sa)
    b.ad(b"own", hashes("own", 5), provider=p.id)
    c.publish(sb)
    sa.stop(), sb.stop()
    c.await_deletion(p.id)
    sb.start()
    c.publish(sb)
    b.ad(b"deal", remove=True, provider=p.id)
    c.publish(sb)
    sa.start()
    c.announce(sa)
    wait("A's chain", lambda: c.state(a.head) in ("acknowledged", "superseded"), 40, 0.05)
    time.sleep(3)
    found = c.found(content, p.id)
    return found, "B's removal is %s, and %d of its 20 hashes are found; A's addition is %s" % (c.state(b.head), found, c.state(a.head))


main(test)
