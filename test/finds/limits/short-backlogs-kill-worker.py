"""Thousands of providers each have a short backlog, as in a first load, and their advertisements list many addresses.

Promise (docs/ingestion.md, Limits): backlogs that do not fit in memory wait, and each chain takes about 60 kB beyond the worker's shares.
Likely cause: a round may hold limits.LightAds without asking, and nothing bounds how many rounds do so at once.

CHAINS providers have 12 advertisements with ADDRS addresses, and the worker has MIB. In the control each has one address.
"""

from kit import *

CHAINS, ADDRS, MIB = (int(os.environ.get(k, v)) for k, v in {"CHAINS": 8000, "ADDRS": 100, "MIB": 1024}.items())


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    worker, crowd, who = c.workers[0], Crowd(c), range(CHAINS)
    worker.start(wrap=limited(MIB))
    c.start().await_healthy()
    crowd.do("add", who, ads=12, hashes=5, addrs=1 if CONTROL else ADDRS)
    taken = crowd.announce(who).get("204", 0)
    until(lambda: not worker.running() or crowd.acknowledged(who), 60, 1)
    end = "reached %d MiB" % worker.mib() if worker.running() else "ended with %d" % worker.child.returncode
    return not worker.running(), "a worker of %d MiB took %d announces, and %s" % (MIB, taken, end)


main(test)
