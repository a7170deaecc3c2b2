#!/usr/bin/env python3
"""A stranger's address serves an earlier chain of a provider's key, which the index declines. The operator runs `provider reset --forget`,
and home is down for its first 6 s (30 s are needed). The stranger's chain is applied, and its content stays.
MODE=reset and MODE=reindex hold. CONTROL=1: the same outage with no rereading."""

from rig import *

MODE = os.environ.get("MODE", "forget")


def test():
    c = Cluster().up()
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "2s")
    true = Chain()
    other = Chain(true.key)
    hs, stale = hashes("now", 50), hashes("then", 50)
    other.ad(b"b", stale)
    ad = true.ad(b"a", hs)
    s = c.serve(true)
    c.publish(s)
    t = c.serve(other)
    c.announce(t)
    time.sleep(3)
    c.announce(s)
    time.sleep(2)
    if c.found(stale, true.id):
        return True, "it was applied with no fault"
    s.stop()
    if MODE == "forget" and not CONTROL:
        order = c.forget(true.id)
        time.sleep(1)
    elif MODE == "reset" and not CONTROL:
        c.admin("provider", "reset", true.id)
    elif not CONTROL:
        c.restore_reindex()
        wait("the cluster", lambda: c.chain_status(true), 30, 0.05)
    c.announce(t)
    time.sleep(6)
    s.start()
    c.announce(s)
    if MODE == "reindex" and not CONTROL:
        c.open(60, 0.05, check=True)
    if MODE == "forget" and not CONTROL and not succeeds(order):
        return True, "the order has not ended: " + c.rebuild(true.id)
    until(lambda: c.found(hs, true.id) == 50, 20, 1)
    time.sleep(4)
    got = c.found(hs, true.id), c.found(stale, true.id)
    print(c.chain_status(true))
    return got != (50, 0), "the true head is %s, with %d of 50 found; %d of 50 of the other chain's are found" % (c.state(ad), *got)


main(test)
