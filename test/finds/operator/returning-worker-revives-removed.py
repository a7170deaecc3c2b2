#!/usr/bin/env python3
"""A worker that returns after a forced opening must not bring removed content back into answers.

Trigger: after the backup, a helper publishes a context for a provider, who then removes it on its own chain. In the reindex the worker
is down, another stands in, and the operator forces the opening. The context is rightly absent. Then the first worker returns.
MODE=loss: the helper removes a context, and after the opening the provider fills it anew. That acknowledged content must stay (B1).
MODE=announce: the worker stays away, and the helper announces again.
CONTROL=1: the worker returns before the opening, which then holds the provider.
Promises O16, B4. The helper's chain must wait unapplied, and the answers must be right once the operator has said that it is the older one.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"]).start().await_healthy()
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
    c.workers.append(c.add("ingest", list(worker.flags)))
    c.procs.remove(worker)
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    c.procs.append(worker)
    if CONTROL:
        worker.start()
    if not c.open(8):
        c.admin("catalog", "open", "--force")
    if loss:
        ad = p.add("removed", removed)
        p.announce()
        c.await_state(ad, "waiting" if CONTROL else "acknowledged", seconds=60)
    before = c.count(removed, p)
    if os.environ.get("MODE") == "announce":
        helper.announce()
    else:
        c.start()
    time.sleep(15)
    got, wrong = c.count(removed, p), helper.await_unordered(p)
    if wrong or "found" in got:  # With MODE=loss, the note hides the provider.
        return True, "20 hashes: %s at the opening, then %s; %s" % (before, got, wrong)
    helper.take_for_older(p)
    wait("the provider", lambda: c.count(hashes("kept", 5), p) == {"found": 5})
    after = c.count(removed, p)
    return after != {"found" if loss else "absent": 20}, "20 hashes: %s at the opening, then %s, and after the operator's word %s" % (before, got, after)


main(test)
