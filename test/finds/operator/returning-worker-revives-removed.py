#!/usr/bin/env python3
"""A worker that returns after a forced opening brings removed content back into answers.

Trigger: after the backup, a helper publishes a context for a provider, who then removes it on its own chain. In the reindex the worker
is down, another stands in, and the operator forces the opening. The context is rightly absent. Then the first worker returns.
MODE=loss: the helper removes a context, and after the opening the provider fills it anew. That acknowledged content goes (B1).
MODE=announce: the worker stays away, and the helper announces again.
CONTROL=1: the worker returns before the opening.
Promises O16, B4. Nobody runs `ingest forget` or `accept-rollback`.
Cause: the worker now tells an open index of the helper's chain, which is then applied after the removal. The provider is Judged,
so noteCatchingUp raises no doubt about their order, and nothing holds it out of answers.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster(worker_flags=["--open", "--poll", "2s"]).start().healthy()
    p, helper, removed, worker = Publisher(c, "p"), Publisher(c, "helper"), hashes("removed", 20), c.workers[0]
    c.admin("provider", "allow", p.id)
    c.admin("provider", "allow-publisher", p.id, helper.id)
    p.publish("kept", hashes("kept", 5))
    c.admin("catalog", "backup", c.path("backup"))
    loss = os.environ.get("MODE") == "loss"
    helper.publish("removed", hashes("older", 5) if loss else removed, provider=p.key)
    (helper if loss else p).publish("removed", remove=True, provider=p.key)
    wait("the removal", lambda: c.count(removed, p) == {"absent": 20}, 0)
    time.sleep(3)
    c.stop(c.procs)
    c.workers.append(c.plan("ingest", list(worker.flags)))
    c.procs.remove(worker)
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    c.procs.append(worker)
    if CONTROL:
        worker.start()
    if not c.open(8):
        c.admin("catalog", "open", "--force")
    if loss:
        p.publish("removed", removed)
    before = c.count(removed, p)
    if os.environ.get("MODE") == "announce":
        helper.announce()
    else:
        c.start()
    time.sleep(15)
    got, problems = c.count(removed, p), c.status().get("problems")
    return ("absent" if loss else "found") in got, "20 hashes: %s at the opening, then %s; problems: %s" % (before, got, str(problems)[:100])


main(test)
