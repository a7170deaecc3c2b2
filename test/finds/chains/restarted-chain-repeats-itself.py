#!/usr/bin/env python3
"""A publisher loses its state, and its new chain starts with the bytes of its old one. The repeats are `acknowledged` and have no effect.
MODE=add (default): add, remove, restart, add again, go on. Nobody has the content, also after later advertisements and a reset.
MODE=remove: add, remove, add, restart, add, remove. The acknowledged removal leaves the content in answers.
MODE=address: no removal at all. The provider went from address 1 to 2, and restarts at 1. Readers keep getting 2.
The last two cannot be told from a replay, so it is enough that they stop being acknowledged.
CONTROL=1: the new chain's first advertisement differs by one more address."""

from rig import *

MODE = os.environ.get("MODE", "add")


def test():
    c = Cluster().up()
    old = Chain()
    s = c.serve(old)
    a, b, d = hashes("a", 50), hashes("b", 50), hashes("d", 50)
    one, two = ["/dns4/one.example/tcp/1"], ["/dns4/two.example/tcp/1"]
    old.ad(b"a", a, addrs=one)
    c.publish(s)
    if MODE == "add":
        old.ad(b"b", b, addrs=one)
        old.ad(b"a", remove=True, addrs=one)
        old.ad(b"b", remove=True, addrs=one)
    if MODE == "remove":
        old.ad(b"a", remove=True, addrs=one)
        old.ad(b"a", a, addrs=one)
    if MODE == "address":
        old.ad(addrs=two)
    c.publish(s)
    new = s.chain = Chain(old.key)
    first = new.ad(b"a", a, addrs=one + ["/dns4/more.example/tcp/1"] * CONTROL)
    c.publish(s)
    time.sleep(3)
    if MODE == "address":
        got = c.records(a)[0][0]["addrs"]
        return one[0] not in got and c.state(first) == "acknowledged", "the newest advertisement is %s and names %s; lookups give %s" % (
            c.state(first),
            one,
            got,
        )
    if MODE == "remove":
        removal = new.ad(b"a", remove=True, addrs=one)
        c.publish(s)
        time.sleep(3)
        n = c.found(a, new.id)
        return n > 0 and c.state(removal) == "acknowledged", "the removal is %s, and %d of 50 hashes are still found" % (c.state(removal), n)

    def look(when):
        got = [c.found(x, new.id) for x in (a, b, d)]
        print(when, "- first:", c.state(first), "- found of 50 each:", got, "- chain:", c.chain_status(new).get("State"))
        return got

    look("first advertisement")
    new.ad(b"b", b, addrs=one)
    c.publish(s)
    time.sleep(2)
    look("second, also a repeat")
    new.ad(b"d", d, addrs=one)
    c.publish(s)
    got = look("third, new")
    update = new.ad(b"a", metadata=HTTP, addrs=one)
    c.publish(s)
    look("metadata for the first's context")
    state = c.state(first)
    c.reset(new.id)
    c.await_state(update)
    look("after reset")
    c.admin("provider", "reset", "--forget", new.id)
    c.await_state(update)
    look("after reset --forget")
    return got != [50] * 3, "the first is %s; of three acknowledged advertisements, %s of 50 hashes each are found" % (state, got)


main(test)
