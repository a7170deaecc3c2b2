#!/usr/bin/env python3
"""HushdexAcknowledgementsStalled ("Nothing has been acknowledged for over a minute") never fires when the members cannot write.

All members' disks fill, while a provider has announced. Status says "nothing is being acknowledged", but the alert reads only the age
of an OPEN round, and none can open, so its metric stays 0. No other rule of severity "page" has a reason to fire either.
CONTROL=1 stalls acknowledgements by stopping two nodes. Needs root and a mount namespace (finds/run)."""

from rig import *


def gauge(procs, name):
    return max(float(l.split()[1]) for p in procs if p.running() for l in fetch(p.url + "/metrics")[1].splitlines() if l.startswith(name + " "))


def test():
    c = Cluster().plan()
    try:
        for m in c.members:
            os.mkdir(m.dir)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "disk", m.dir], check=True)
        c.start().await_healthy()
        p = Publisher(c, "provider")
        p.publish("a", hashes("a", 10))
        time.sleep(1)
        if CONTROL:
            c.stop(c.nodes[:2])
        for m in [] if CONTROL else c.members:
            subprocess.run(["dd", "if=/dev/zero", "of=" + m.dir + "/filler", "bs=4k"], capture_output=True)
        ad = p.add("b", hashes("b", 200000))
        p.announce()
        began, oldest = time.time(), 0
        while time.time() - began < 130 and oldest <= 60:
            time.sleep(5)
            oldest = max(oldest, gauge(c.members, "hushdex_catalog_round_age_seconds"))
        stalled = [line for line in c.status()["problems"] if "nothing is being acknowledged" in line]
        if c.state(ad) == "acknowledged" or not stalled:
            raise SetupFailed("acknowledgements did not stall")
        pages = {name: gauge(c.members, "hushdex_catalog_" + name) for name in ("leading", "awaited_members", "groups_down", "outcome_mismatch")}
        return oldest <= 60, "after %d s status says %r; the highest round_age_seconds was %.0f; %s" % (time.time() - began, stalled[0][:80], oldest, pages)
    finally:
        c.stop(c.procs, signal.SIGKILL)
        subprocess.run(["umount", *[m.dir for m in c.members]])


main(test)
