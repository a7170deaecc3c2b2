#!/usr/bin/env python3
"""On an open index, a stranger changes the status of another provider's advertisement.

P's advertisement is skipped, a final state with SkippedTime, for which Curio waits. A stranger announces that CID under its own ID,
at an address that does not answer. The status becomes `waiting`, with the stranger as Publisher and no SkippedTime, and stays so.
CONTROL=1: the stranger announces another CID."""

from rig import *


def test():
    c, p = Cluster().up(), Chain()
    s = c.serve(p)
    c.admin("provider", "skip-missing", p.id)
    ad = p.ad(b"c", hashes("c", 5))
    s.missing.add(str(p.entries_of[ad]))
    p.ad(b"d", hashes("d", 5))
    c.publish(s)
    c.await_state(ad, "skipped")
    stranger = c.serve(Chain())
    stranger.stop()
    c.announce(stranger, Chain().put({"other": 1}) if CONTROL else ad)
    time.sleep(8)
    status = c.ad_status(ad)
    return status["State"] != "skipped", "the advertisement is %s, by publisher %s" % (status["State"], "P" if status["Publisher"] == p.id else "the stranger")


main(test)
