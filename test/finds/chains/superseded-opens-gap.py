#!/usr/bin/env python3
"""Content that every state of its chain advertises reads as "nobody has it". It moves from context A to B to C, always added before it is removed.
The addition to B is superseded, the removal of A is acknowledged, and the addition to C is still to come.
MODE=outage (default): all entries answer 503 for 25 s. MODE=dropped: the removed B's entries are 404, and C's take 15 s to make.
CONTROL=1: the same faults, but the removal of B is not yet published (outage), or B's entries are served (dropped)."""

from rig import *

MODE = os.environ.get("MODE", "outage")


def test():
    c = Cluster().up()
    ch = Chain()
    s = c.serve(ch)
    hs = hashes("h", 50)
    ch.ad(b"A", hs)
    c.publish(s)
    b = ch.ad(b"B", hs + hashes("b", 1))
    removal = ch.ad(b"A", remove=True)
    last = ch.ad(b"C", hs + hashes("c", 1))
    if not (CONTROL and MODE == "outage"):
        ch.ad(b"B", remove=True)
    of_b, of_c, end = str(ch.entries_of[b]), str(ch.entries_of[last]), time.time() + (25 if MODE == "outage" else 15)

    def hook(name, h):
        if MODE == "outage":
            return name in (of_b, of_c) and time.time() < end and h.answer(503)
        if name == of_b and not CONTROL:
            return h.answer(404)
        if name == of_c:
            time.sleep(max(end - time.time(), 0))

    s.hook = hook
    c.announce(s)
    empty, least, seen = [], 50, ""
    while c.state(ch.head) != "acknowledged":
        if time.time() > end + 90:
            raise SetupFailed("the chain did not go on")
        n = c.found(hs, ch.id)
        least = min(least, n)
        if n < 50:
            empty.append(time.time())
            seen = seen or "; B was %s and the removal of A %s" % (c.state(b), c.state(removal))
        time.sleep(0.3)
    return empty, "at least %d of 50 were found, and some were missing for %.0f s%s" % (least, empty[-1] - empty[0] if empty else 0, seen)


main(test)
