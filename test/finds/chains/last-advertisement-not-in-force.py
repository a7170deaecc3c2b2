#!/usr/bin/env python3
"""promises.md calls an advertisement acknowledged once LastAdvertisement has reached it. It names or passes ones whose hashes no lookup finds.
MODE=superseded (default): it names one with Indexed false. MODE=rejected, MODE=skipped: it passes one.
TOLD=1 lets it pass one if the same answer says so, with PassedOver.
CONTROL=1: the advertisement is sound and served."""

from rig import *

MODE = os.environ.get("MODE", "superseded")


def test():
    c = Cluster().up()
    ch = Chain()
    s = c.serve(ch)
    hs = hashes("h", 50)
    ch.ad(b"first", hashes("f", 1))
    c.publish(s)
    ad = ch.ad(b"x", hs, metadata=b"" if MODE == "rejected" and not CONTROL else None)
    after = ch.ad(b"y", hashes("y", 1))
    if MODE != "rejected" and not CONTROL:
        s.missing.add(str(ch.entries_of[ad]))
    if MODE == "superseded":
        s.missing.add(str(ch.entries_of[after]))
        ch.ad(b"x", remove=True)
    if MODE == "skipped":
        c.admin("provider", "skip-missing", ch.id)
    c.announce(s)
    want = ad if MODE == "superseded" else after
    reached = until(lambda: c.worker_json("/providers/" + ch.id).get("LastAdvertisement") == {"/": str(want)}, 20)
    n = c.found(hs, ch.id)
    if os.environ.get("TOLD"):
        passed = c.worker_json("/providers/" + ch.id).get("PassedOver", 0)
        return not reached or passed != (n < 50), "PassedOver is %d, and %d of 50 are found" % (passed, n)
    return reached and n < 50, "LastAdvertisement %s; it is %s, and %d of 50 are found" % (
        "has not reached it" if not reached else "names it" if want == ad else "has passed it",
        c.state(ad),
        n,
    )


main(test)
