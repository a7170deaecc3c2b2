#!/usr/bin/env python3
"""A worker's note of an undone takedown is erased in silence, if that worker is down at `catalog open`.

A second machine takes content down, and the worker stores its note. The catalog is restored with the first machine's admin/orders. The old
worker is down, and a new one does the reindex, so `open` succeeds. When the old one returns with its folder, the leader sees that the note is
of an order that it lacks, has it erased, and stays Healthy. ELECTION=1: the old worker is up at first and status tells of the takedown; then
it dies and the leader restarts, which forgets that. CONTROL=1 keeps the old worker up."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    p, banned, backup, old = Publisher(c, "good"), hashes("banned", 10), c.path("backup"), c.workers[0]
    p.publish("site", banned)
    c.admin("catalog", "backup", backup)
    first, c.credentials = c.credentials, shutil.copytree(c.credentials, c.path("second"))
    c.admin("content", "deny", *cids_of(banned))
    c.credentials = first
    told = lambda: "undone" in str(c.status().get("problems"))
    c.workers.append(c.add("ingest", old.flags))
    election = os.environ.get("ELECTION") == "1"
    if not CONTROL and not election:
        c.stop([old])
        c.procs.remove(old)
    c.restore(backup, "--reindex", "--keep", c.orders())
    if election:
        wait("status to tell of the takedown", told)
        if not CONTROL:
            c.stop([old], signal.SIGKILL)
        c.stop(c.members)
        c.start(c.members)
    opened = c.open(20)
    if old not in c.procs:
        c.procs.append(old)
    c.start()
    time.sleep(5)
    seen, problems = c.count(banned, p), c.status().get("problems")
    return "found" in seen or not told(), "opened: %s; taken down: %s; with the old worker up, status says %s" % (opened, seen, problems or "Healthy")


main(test)
