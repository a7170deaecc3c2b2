#!/usr/bin/env python3
"""Entries that were postponed over a minute ago are never indexed, if their server then needs 12 s for each. CONTROL=1: it needs 2 s.
MODE=far: it needs 0.3 s, and is asked for a thousand, which must take no more than a minute."""

from rig import *

FAR = os.environ.get("MODE") == "far"


def test() -> tuple[bool, str]:
    c, chain = Cluster().up(), Chain()
    server, uploads = c.serve(chain), [hashes("late %d" % n, 1) for n in range(1000 if FAR else 2)]
    c.admin("provider", "skip-missing", chain.id)
    ads = [chain.ad(b"%d" % n, upload) for n, upload in enumerate(uploads)]
    links = {str(chain.entries_of[ad]) for ad in ads}
    server.missing |= links
    chain.ad(b"last", hashes("last", 1))
    c.publish(server)
    time.sleep(0 if FAR else 135)  # past the first pass over old debts, so that the next is minutes away
    server.hook = lambda name, _: time.sleep(0.3 if FAR else 2 if CONTROL else 12) if FAR or name in links else None
    server.missing, before = set(), server.requests
    c.admin("provider", "reset", chain.id)
    until(lambda: c.state(ads[0]) == c.state(ads[-1]) == "acknowledged" and "Postponed" not in c.admin("provider", "status", chain.id).stdout, 60, 1)
    found = c.found(sum(uploads, []), chain.id)
    return found < len(ads), "%d of %d hashes are found, after %d requests" % (found, len(ads), server.requests - before)


main(test)
