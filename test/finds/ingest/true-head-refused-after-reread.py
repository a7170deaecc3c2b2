#!/usr/bin/env python3
"""A chain of two providers stops for good: its true, never forked head is refused as an old one.

Publisher Q publishes for A and B. One advertisement of B's comes before the operator has given Q that right (`allow-publisher`), so
it is applied after a later one of A's (MODE=deny: while B is denied, and B is then allowed). Then `provider reset B`. All is
acknowledged again. From then on every new head waits, with A's additions and removals, and status advises `reset --forget`.
CONTROL=1: the right is there in time, and the rest is the same."""

from rig import *


def test():
    c, q, a, b, deny = Cluster().up(), Chain(), Key(), Key(), os.environ.get("MODE") == "deny"
    s, hs = c.serve(q), hashes("a", 20)

    def right():
        c.admin("provider", "allow-publisher", b.id, q.id)

    c.admin("provider", "allow-publisher", a.id, q.id)
    if deny or CONTROL:
        right()
    if deny and not CONTROL:
        c.admin("provider", "deny", "--unseen", b.id)
    q.ad(b"old", hashes("old", 5), provider=b.id)
    q.ad(b"old", remove=True, provider=b.id)
    late = q.ad(b"b", hashes("b", 5), provider=b.id)
    q.ad(b"a", hs, provider=a.id)
    c.publish(s)
    c.admin("provider", "allow", b.id) if deny else right()
    c.await_state(late)
    c.reset(b.id)
    c.await_state(late)
    wait("idle", lambda: c.chain_status(q).get("State") == "idle", 20, 0.05)
    removal = q.ad(b"a", remove=True, provider=a.id)
    c.announce(s)
    if until(lambda: c.state(removal) == "acknowledged", 20):
        return False, "the next advertisement is acknowledged"
    for worker in c.workers:
        worker.kill()
        worker.start()
    q.ad(b"newer", hashes("newer", 5), provider=a.id)
    c.announce(s)
    until(lambda: c.state(removal) == "acknowledged", 20)
    print(c.chain_status(q))
    return c.state(removal) != "acknowledged", "after 40 s, a restart of the workers and a newer head, A's removal is %s, and %d of its 20 hashes are found" % (
        c.state(removal),
        c.found(hs, a.id),
    )


main(test)
