#!/usr/bin/env python3
"""When chains are read anew, a provider's third publisher does not wait for its second, and removed content comes back for good.

Publishers A, B and C speak for one provider in turn. B adds a context, and C removes it. All three answer throughout, B within 0.3 s.
After `provider reset --forget`, B waits for A. That makes B "stuck", so C is read as soon as A is done, and B after C.
CONTROL=1: A has never advertised, so there are two publishers."""

from rig import *


def test():
    c, provider, (a, b, z) = Cluster().up(), Key(), (Chain(), Chain(), Chain())
    servers, gone, kept = [c.serve(p) for p in (a, b, z)], hashes("gone", 50), hashes("kept", 50)
    for p in (a, b, z):
        c.admin("provider", "allow-publisher", provider.id, p.id)
    if not CONTROL:
        a.ad(b"first", hashes("first", 50), provider=provider.id)
        c.publish(servers[0])
    b.ad(b"gone", gone, provider=provider.id, addrs=["/dns4/old.example/tcp/1"])
    c.publish(servers[1])
    z.ad(b"gone", remove=True, provider=provider.id, addrs=["/dns4/new.example/tcp/1"])
    z.ad(b"kept", kept, provider=provider.id, addrs=["/dns4/new.example/tcp/1"])
    c.publish(servers[2])
    if c.found(gone, provider.id):
        raise SetupFailed("the removal did not work")
    servers[0].hook = servers[1].hook = lambda name, handler: time.sleep(0.3)
    c.admin("provider", "reset", provider.id, "--forget")
    for p in (b, z):
        c.await_state(p.head, seconds=100)
    time.sleep(2)
    found, addrs = c.found(gone, provider.id), c.worker_json("/providers/" + provider.id)["AddrInfo"]["Addrs"]
    return found, "%d of 50 removed hashes are found, the removal is %s, and the provider is at %s" % (found, c.state(z.head), addrs)


main(test)
