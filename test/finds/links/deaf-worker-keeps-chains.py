#!/usr/bin/env python3
"""A worker that no large reply reaches must lose its chains to another, and status must name it.

Trigger: packets of over 8,000 bytes from the members to one of two workers are lost, on a network of jumbo frames. Its own messages pass, and so do small replies.
Readers ask it for /providers. CONTROL=1 loses nothing, and then the worker must keep its chains.
Promises: docs/promises.md, "A minority of failures stops nothing" (C9); docs/ingestion.md, "Keeping up" (I2).
"""

from kit import *


def test() -> tuple[bool, str]:
    private_namespaces()
    sh(*"ip link set lo mtu 9000".split())
    c = Cluster().plan(workers=2, own_gids=True).start().await_healthy()
    deaf, servers = c.workers[1], [c.serve(Chain()) for _ in range(16)]
    for server in servers:
        server.chain.ad(b"first", hashes(server.chain.id, 5), addrs=["/dns4/%s.%s.example/tcp/%d" % ("a" * 40, "b" * 40, port) for port in range(1, 41)])
        c.publish(server)
    if not CONTROL:
        c.nft("table inet hole { chain out { type filter hook output priority 0; %s ct mark set 1; ct mark 1 ct direction reply meta length > 8000 drop; }; }" % dialled([deaf], c.members))
    threading.Thread(target=lambda: until(lambda: not request(deaf.url + "/providers", timeout=30), 100, 1), daemon=True).start()
    time.sleep(2)
    began = time.time()
    for server in servers:
        server.chain.ad(b"second", hashes(server.chain.id + "2", 5))
        c.announce(server)
    waiting = lambda: sum(c.state(server.chain.head) != "acknowledged" for server in servers)
    until(lambda: not waiting(), 45, 1)
    seen = waiting(), time.time() - began, until(lambda: [p for p in c.problems() or [] if deaf.name in p], 15, 1) or None
    return seen[0] > 0 or bool(seen[2]) == bool(CONTROL), "%d of 16 advertisements wait after %d s; status says %s" % seen


main(test, join_threads=False)
