#!/usr/bin/env python3
"""A helper's chain that turns up after a forced opening loses its acknowledged addition, or brings back an old address.

After the backup, a helper adds to a context for a provider. The reindex is opened by force, without the worker.
MODE=addition (default): the provider adds more to that context, and the worker returns. Nobody ever removed anything, but the helper's hashes stay absent (O14).
Cause: tx.unlessOutdated (ledger/late.go) supersedes additions too, and takes the provider's first addition for a new beginning.
MODE=address: the provider moves to a new address, and the helper announces again. Lookups give the old address (C1, I3).
Cause: state.rival compares only contexts, so noteCatchingUp raises no doubt, and the older advertisement's addresses are applied last.
CONTROL=1: the helper's chain is read before the provider's change.
"""

from rig import *

ADDRESS = os.environ.get("MODE") == "address"
NEW = "/dns4/new.example.org/tcp/4001"


def test() -> tuple[bool, str]:
    c = Cluster(worker_flags=["--open", "--poll", "2s"]).start().healthy()
    p, helper, early, late, worker = Publisher(c, "p"), Publisher(c, "helper"), hashes("early", 20), hashes("late", 20), c.workers[0]
    c.admin("provider", "allow", p.id)
    c.admin("provider", "allow-publisher", p.id, helper.id)
    p.publish("kept", hashes("kept", 5))
    c.admin("catalog", "backup", c.path("backup"))
    ad = helper.publish("site", early, provider=p.key)
    time.sleep(3)
    c.stop(c.procs)
    c.workers.append(c.plan("ingest", list(worker.flags)))
    c.procs.remove(worker)
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    c.procs.append(worker)
    if not c.open(8):
        c.admin("catalog", "open", "--force")
    turn_up = helper.announce if ADDRESS else c.start
    if CONTROL:
        turn_up()
        wait("the helper's content", lambda: c.count(early, p) == {"found": 20})
    p.publish("other" if ADDRESS else "site", late, addr=NEW)
    turn_up()
    time.sleep(15)
    say(c.count(early, p), c.count(late, p), c.state(ad), c.status().get("problems"))
    if ADDRESS:
        got = c.plain("find", "--json", "--index", c.nodes[0].url, input=cids(late)[0]).stdout
        return "/dns4/example.org" in got, "%s; problems: %s" % (got, c.status().get("problems"))
    got = c.count(early, p)
    return "absent" in got, "the helper's hashes: %s (%s); the provider's: %s; problems: %s" % (got, c.state(ad), c.count(late, p), c.status().get("problems"))


main(test)
