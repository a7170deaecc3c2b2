#!/usr/bin/env python3
"""After --delete-after, an earlier publisher's old removal deletes content that the later publisher has had acknowledged (C1, B1).

Publisher A adds a context and removes it. Later, publisher B adds that context. Both servers are down for longer than --delete-after.
B announces first, and its advertisement is acknowledged and found. Then A announces its unchanged head, and the context is gone for good.
CONTROL=1: A announces first."""

from rig import *


def test():
    c, p, a, b, other = Cluster().up(), Key(), Chain(), Chain(), Chain()
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "1s", "--delete-after", "4s")
    sa, sb, so, content = c.serve(a), c.serve(b), c.serve(other), hashes("content", 50)
    other.ad(b"other", hashes("other", 5))
    c.publish(so)
    for k in a, b:
        c.admin("provider", "allow-publisher", p.id, k.id)
    a.ad(b"deal", content, provider=p.id, addrs=["/dns4/old.example/tcp/1"])
    a.ad(b"deal", remove=True, provider=p.id, addrs=["/dns4/old.example/tcp/1"])
    c.publish(sa)
    b.ad(b"deal", content, provider=p.id, addrs=["/dns4/new.example/tcp/1"])
    c.publish(sb)
    wait("the content", lambda: c.found(content, p.id) == 50, 5, 0.05)
    sa.stop(), sb.stop()
    c.await_deletion(p.id)
    for s in (sa, sb) if CONTROL else (sb, sa):
        s.start()
        c.publish(s)
        print("B" if s is sb else "A", "is back: found", c.found(content, p.id))
    time.sleep(5)
    found, addrs = c.found(content, p.id), c.worker_json("/providers/" + p.id)["AddrInfo"]["Addrs"]
    return found < 50, "B's advertisement is %s, %d of its 50 hashes are found, and the provider is at %s" % (c.state(b.head), found, addrs)


main(test)
