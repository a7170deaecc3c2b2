#!/usr/bin/env python3
"""Two publishers that serve the same two providers wait for each other for good once both providers are read anew (C11, C13).

A and its mirror B serve one chain for providers P and Q. Whichever is announced first applies an advertisement, so P's last came
through B and Q's through A. After `provider reset --forget` of each, A is "read after" B and B after A. Both answer throughout.
CONTROL=1: both providers' last advertisements came through B."""

from rig import *


def test():
    c, p, q, a, b = Cluster().up(), Key(), Key(), Chain(), Chain()
    b.blocks = a.blocks
    sa, sb, content = c.serve(a), c.serve(b), {p: [], q: []}
    for provider in p, q:
        for publisher in a, b:
            c.admin("provider", "allow-publisher", provider.id, publisher.id)
    head = None
    for i, (provider, first) in enumerate([(p, sa), (p, sb)] + ([(q, sa), (q, sb)] if CONTROL else [(q, sb), (q, sa)])):
        hs, first.chain.head = hashes("c%d" % i, 25), head
        head = first.chain.ad(b"c%d" % i, hs, provider=provider.id, signer=provider)
        content[provider] += hs
        c.publish(first)
        a.head = b.head = head
    found = lambda: [c.found(content[k], k.id) for k in (p, q)]
    wait("the content", lambda: found() == [50, 50], 10, 0.05)
    c.admin("provider", "reset", p.id, "--forget")
    wait("the first provider's return", lambda: found() == [50, 50], 60, 0.05)
    wait("idle chains", lambda: all(c.chain_status(k).get("State") == "idle" for k in (a, b)), 60, 0.05)
    c.admin("provider", "reset", q.id, "--forget")
    news = a.ad(b"new", hashes("new", 25), provider=p.id, signer=p)
    b.head = news
    until(lambda: c.state(news) == "acknowledged" and found() == [50, 50], int(os.environ.get("WAIT", 75)), 1)
    for k in a, b:
        print(k.id, c.chain_status(k).get("State"), c.chain_status(k).get("Reason"))
    now = found()
    return now != [50, 50], "P has %d of 50 hashes and Q %d; P's next advertisement is %s" % (*now, c.state(news))


main(test)
