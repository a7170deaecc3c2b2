#!/usr/bin/env python3
"""Shows that the rerun which "finishes a cut-short run" says Acknowledged and exits 0 although that run's content was skipped (I22).

A --replace waits at a quota and times out. The operator skips the advertisement that the chain waits at. The rerun
without --context looks only at the head, which is the removal of the temporary context. The context is empty.
CONTROL=1 raises the quota in place of the skip.
"""

from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, old = start_index(w), cids("old", 100, "-")
    new = old + cids("new", 100, "-")
    provider = provider_of(run_publish(index, "chain", "--context", "site", "--addr", ADDR, *old))
    require(index.admin("provider", "quota", provider, "--hashes", "150", check=False).returncode == 0, "no quota")
    require(run_publish(index, "chain", "--context", "site", "--replace", "--timeout", "5s", *new, check=False).returncode == 2, "the run was not cut short")
    require(until(lambda: "would pass its quota" in index.admin("provider", "list", check=False).stdout, 60, 0.2), "the chain does not wait at the quota")
    order = index.admin("provider", "quota", provider, "--hashes", "1000", check=False) if CONTROL else index.admin("provider", "skip", provider, check=False)
    require(order.returncode == 0, order.stderr)
    r, lost = run_publish(index, "chain", "--timeout", "20s", check=False), count_absent(index, new)
    return r.returncode == 0 and lost > 0, "the rerun exits %d, and %d of the run's 200 hashes are absent" % (r.returncode, lost)


main(scenario)
