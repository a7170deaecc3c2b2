#!/usr/bin/env python3
"""A fork is taken for a restarted chain, so the whole chain is applied again, and removed content shows for a while.

The provider moved after its first advertisement, and left the old server running with that as its head. Much later it takes back
its last advertisement, and goes on from the one before. CONTROL=1: the old server has two advertisements."""

from cases import *


def stale_home(c):
    p = Provider(c)
    p.add("first")
    if CONTROL:
        p.add("first", into="second")
    p.publish()
    p.server.frozen_head = p.chain.signed_head()
    p.server = c.serve(p.chain)
    p.add("gone")
    p.add("kept")
    slow = p.add("slow")
    p.remove("slow")
    trunk = p.remove("gone")
    p.add("abandoned"), p.publish()
    restart_workers(c), time.sleep(4)
    p.server.hook = lambda name, handler: time.sleep(3 * (name == str(p.chain.entries_of[slow])))
    p.chain.head = trunk
    with p.throughout("first kept", "gone"):
        p.add("branch", addrs=["/ip4/127.0.0.1/tcp/%d/http" % p.server.port]), p.publish()


def restart_workers(c):
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "500ms")


run_cases([stale_home])
