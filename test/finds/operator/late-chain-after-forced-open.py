#!/usr/bin/env python3
"""A helper's chain that turns up after a forced opening must neither lose its acknowledged addition, nor bring back an old address.

After the backup, a helper adds to a context for a provider. The reindex is opened by force, without the worker.
MODE=addition (default): the provider adds more to that context, and the worker returns with its note, which hides the provider (O14).
MODE=address: the provider moves to a new address, and the helper announces again (C1, I3).
The helper's chain must wait unapplied, and the answers must be right once the operator has said that it is the older one.
CONTROL=1: the operator accepts the helper's chain before the provider's change, and then the provider's.
"""

from rig import *

ADDRESS = os.environ.get("MODE") == "address"
NEW = "/dns4/new.example.org/tcp/4001"


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"]).start().await_healthy()
    p, helper, early, late, worker = Publisher(c, "p"), Publisher(c, "helper"), hashes("early", 20), hashes("late", 20), c.workers[0]
    c.admin("provider", "allow", p.id)
    c.admin("provider", "allow-publisher", p.id, helper.id)
    p.publish("kept", hashes("kept", 5))
    c.admin("catalog", "backup", c.path("backup"))
    ad = helper.publish("site", early, provider=p.key)
    time.sleep(3)
    c.stop(c.procs)
    c.workers.append(c.add("ingest", list(worker.flags)))
    c.procs.remove(worker)
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    c.procs.append(worker)
    if not c.open(8):
        c.admin("catalog", "open", "--force")
    turn_up = helper.announce if ADDRESS else c.start
    old_address = lambda: "/dns4/example.org" in c.run("find", "--json", "--index", c.nodes[0].url, stdin=cids_of(late)[0], check=False).stdout
    for publisher in (helper, p) if CONTROL else (p,):
        if publisher is p:
            p.add("other" if ADDRESS else "site", late, addr=NEW)
        p.announce() if publisher is p else turn_up()
        if CONTROL:
            wait("the operator's word", lambda: c.admin("provider", "accept", publisher.id, check=False, quiet=True).returncode == 0)
        c.await_state(str(Cid(publisher.head)), seconds=60)
    turn_up()
    time.sleep(15)
    if not CONTROL:
        got, wrong = (c.count(early, p), c.count(late, p)), helper.await_unordered(p)
        if wrong or old_address() or got != ({"absent": 20}, {"found" if ADDRESS else "absent": 20}):
            return True, "the helper's hashes and the provider's: %s; the old address is given: %s; %s" % (got, old_address(), wrong)
        helper.take_for_older(p)
    until(lambda: c.count(early + late, p) == {"found": 40}, 20)
    got = c.count(early + late, p), c.state(ad), old_address()
    return got != ({"found": 40}, "acknowledged", False), "the 40 hashes of both: %s; the helper's are %s; the old address is given: %s" % got


main(test)
