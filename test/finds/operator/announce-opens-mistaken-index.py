#!/usr/bin/env python3
"""A new index that has stopped, since a process has the real index's data, opens again at any announce. It is Healthy, and says "nobody".

Trigger: members, nodes and one of two workers restart on empty folders. The other worker comes up a few seconds later, with its data. Lookups
stop, and status says "nothing is being acknowledged". Only then does a provider announce.
MODE=command: the workers are not --open, and a scheduled `content deny` runs instead. CONTROL=1 has neither.
MODE=election: a scheduled `key rotate` runs, and later the leader restarts.
Promise B6. docs/catalog.md: a new index does not answer "while any node or worker has another index's data". The journal excepts only
processes that "report only after the new index has taken an announce".
Cause: the leader takes steps while leader.otherIndex is set. Any step moves Head, and so ends isNew (internal/catalog/newindex.go).
"""

from rig import *

COMMAND = os.environ.get("MODE") == "command"


def test() -> tuple[bool, str]:
    c = Cluster().plan(workers=2, worker_flags=[] if COMMAND else ["--open"]).start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("a", 20)
    c.admin("provider", "allow", p.id, quiet=True)
    p.publish("a", content)
    c.stop(c.procs)
    emptied = c.members + c.nodes + c.workers[1:]
    for process in emptied:
        process.dir += "-not-mounted"
    c.start(emptied).await_healthy().start()
    wait("the mistake to be noticed", lambda: "is new and empty" in str(c.status().get("problems")), 20)
    wait("lookups to stop", lambda: "absent" not in c.count(content, p, flags=["--timeout", "1s"]))
    if not CONTROL and os.environ.get("MODE") == "election":
        c.admin("key", "rotate", check=False, timeout=8, may_hang=True)
        leader = next(m for m in c.members if m.mesh == c.status()["leader"])
        c.stop([leader])
        leader.start()
    elif not CONTROL and COMMAND:
        c.admin("content", "deny", *cids_of(hashes("notice", 1)), check=False)
    elif not CONTROL:
        other = Publisher(c, "other")
        other.add("x", hashes("x", 1))
        say("an announce gets", other.announce())
    time.sleep(6)
    got = c.count(content, p, flags=["--timeout", "1s"])
    return "absent" in got, "20 acknowledged hashes, after the index had stopped: %s; problems: %s" % (got, c.status().get("problems"))


main(test)
