#!/usr/bin/env python3
"""Shows that the rerun which "finishes a cut-short run" says Acknowledged and exits 0 although that run's content was skipped (I22).

A --replace waits at a quota and times out. The operator skips the advertisement that the chain waits at. The rerun
without --context looks only at the head, which is the removal of the temporary context. The context is empty.
CONTROL=1 raises the quota in place of the skip.
"""

import hx


def scenario(w):
    index, old = w.up(), hx.cids("old", 100)
    new = old + hx.cids("new", 100)
    provider = hx.provider_of(index.must_publish("chain", "--context", "site", "--addr", hx.ADDR, *old))
    hx.need(index.admin("provider", "quota", provider, "--hashes", "150").returncode == 0, "no quota")
    hx.need(index.publish("chain", "--context", "site", "--replace", "--timeout", "5s", *new).returncode == 2, "the run was not cut short")
    hx.need(hx.until(lambda: "would pass its quota" in index.admin("provider", "list").stdout, 60, 0.2), "the chain does not wait at the quota")
    order = index.admin("provider", "quota", provider, "--hashes", "1000") if hx.CONTROL else index.admin("provider", "skip", provider)
    hx.need(order.returncode == 0, order.stderr)
    r, lost = index.publish("chain", "--timeout", "20s"), index.absent(new)
    return r.returncode == 0 and lost > 0, "the rerun exits %d, and %d of the run's 200 hashes are absent" % (r.returncode, lost)


hx.main(scenario)
