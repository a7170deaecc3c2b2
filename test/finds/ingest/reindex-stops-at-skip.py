#!/usr/bin/env python3
"""`restore --reindex` silently loses all that a chain advertised before its last skipped advertisement.

Five advertisements are acknowledged. The sixth's entries answer 404, and it is skipped (`skip-missing`, as for Boost and Curio;
MODE=skip: one `provider skip`). A seventh is acknowledged. Then the manual's recipe: backup, restore --reindex, `catalog open`.
The skip is kept, and the new walk ends at it. `catalog open` succeeds, the chain is idle, and the first five read as
"nobody has it", although the publisher serves them. CONTROL=1: nothing is missing or skipped."""

from rig import *


def test():
    c, p, by_hand = Cluster().up(), Chain(), os.environ.get("MODE") == "skip"
    s, hs = c.serve(p), hashes("early", 500)
    early = [p.ad(b"ctx%d" % i, hs[i * 100 :][:100]) for i in range(5)]
    c.publish(s)
    if not by_hand:
        c.admin("provider", "skip-missing", p.id)
    sixth = p.ad(b"dropped", hashes("dropped", 5))
    if not CONTROL:
        s.missing.add(str(p.entries_of[sixth]))
    late = hashes("late", 100)
    p.ad(b"late", late)
    c.announce(s)
    if by_hand and not CONTROL:
        c.await_state(sixth, "waiting")
        c.admin("provider", "skip", p.id)
    c.await_state(p.head)
    if c.found(hs + late, p.id) != 600:
        raise SetupFailed("not all is found before the restore")
    c.restore_reindex()
    c.open(60, 0.05, check=True)
    c.announce(s)
    time.sleep(3)
    found = c.found(hs, p.id)
    print(
        "chain:",
        c.chain_status(p).get("State"),
        "| first advertisement:",
        c.state(early[0]),
        "| `hushdex status` exits",
        c.admin("status", check=False).returncode,
    )
    return found < 500, "`catalog open` succeeded; %d of the 500 hashes from before the skip are found, and %d of the 100 from after it" % (
        found,
        c.found(late, p.id),
    )


main(test)
