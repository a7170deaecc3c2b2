#!/usr/bin/env python3
"""After a reindex, the index takes a whole provider out of answers by itself, and `hushdex status` goes on saying Healthy.

Trigger: a worker is down during the reindex, and is forgotten as `catalog open` asks. The opening needs no --force. The provider's server has gone
back by one advertisement, as after its own restore, so it lacks the last that this worker had read. Then the worker returns with its folder.
Its note hides the provider, as the manual says. All its hashes now read "nobody", and only an operator can end that.
Promise: status "prints a Problem: line for each thing that needs you" (docs/runbook.md), and "names each problem" (docs/operations.md).
Cause: nothing in internal/tools/status reads ProviderStatus.Held. The provider counts as a chain that waits, which is "no problem of the
cluster's", although lookups have lost its acknowledged content. Only its row in the table of providers says so.
CONTROL=1: the worker does not return."""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(workers=2, worker_flags=["--open", "--poll", "2s"])
    first, second = c.workers
    c.procs.remove(second)
    c.start().await_healthy()
    p, site = Publisher(c, "p"), hashes("site", 20)
    p.add("site", site)
    p.publish("other", hashes("other", 5))
    kept = p.head
    c.back_up()
    p.publish("other", remove=True)
    c.stop(c.procs)
    p.head = kept
    c.procs.remove(first)
    c.procs.append(second)
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    until(lambda: c.admin("ingest", "forget", first.name, check=False).returncode == 0, 15, 1)
    c.open(30, check=True)
    wait("the content", lambda: c.count(site, p) == {"found": 20}, 20)
    if not CONTROL:
        first.start()
    until(lambda: c.count(site, p) != {"found": 20}, 15, 0.5)
    time.sleep(10)
    got, status = c.count(site, p), c.admin("status", check=False, quiet=True)
    told = [line for line in status.stdout.splitlines() if line.startswith(("Problem:", "Notice:")) and p.id in line]
    say(status.stdout)
    seen = "20 acknowledged hashes: %s; status exits with %d, and has %d problems or notices of the provider" % (got, status.returncode, len(told))
    return got != {"found": 20} and status.returncode == 0 and not told, seen


main(test)
