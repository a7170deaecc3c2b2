#!/usr/bin/env python3
"""An archive that a stale catalog has just filled itself vouches for that catalog: removed content returns, and acknowledged content reads as nobody.

Trigger: three machines, each with a member and a node. Machine 1 is down while a removal and an addition are acknowledged. Machines 2 and 3 then
lose their disks. The cluster is started from the survivor, as docs/catalog.md says. Nobody gives `catalog trust`.
MODE=first (the default): it had no archive. Wiser now, the operator starts it with --archive at an empty place.
MODE=reattach: it had one, which was lost with those machines. The operator runs `archive detach`, as status advises, and `attach` at the empty place.
CONTROL=1: no archive is attached. No node answers, as promised.

Promises C3, C4. docs/catalog.md: "If most nodes have lost their disks too, nothing can show that the survivor was up to date. No node answers then
until you confirm it with `hushdex catalog trust`."

Cause: Gate.Vouches (catalog/archiving/witness.go) says "One that has just been attached cannot". But it is true as soon as one more position is
published or a copy of the entries exists, and an unverified leader does both. Nothing records that the archive began after the log was last verified.
"""

from rig import *

REATTACH = os.environ.get("MODE") == "reattach"


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    os.mkdir(archive := c.path("archive"))
    for process in c.members + c.nodes if REATTACH else []:
        process.flags += ["--archive", "file://" + archive]
    c.start().await_healthy()
    p, removed, added = Publisher(c, "provider"), hashes("a", 20), hashes("b", 20)
    p.publish("a", removed)
    time.sleep(2)
    c.stop([c.members[0], c.nodes[0]])
    p.publish("a", remove=True)
    p.publish("b", added)
    p.down = True  # or the index would fetch them again
    lost = c.members[1:] + c.nodes[1:]
    c.stop(lost, signal.SIGKILL)
    for process in lost:
        process.wipe()
    shutil.rmtree(archive), os.mkdir(archive)
    for process in [] if CONTROL or REATTACH else c.members + c.nodes:
        process.flags += ["--archive", "file://" + archive]
    c.start()
    if REATTACH:
        wait("the advice", lambda: "archive detach" in str(c.status().get("problems")))
        for order in ["detach"] if CONTROL else ["detach", "attach"]:
            c.admin("archive", order, check=False)
    shows = lambda: "found" in c.count(removed, p, flags=["--timeout", "1s"])
    if not until(shows, 20, 1):
        say("status:", *c.status()["problems"])
        other = Publisher(c, "other")
        other.add("c", hashes("c", 20))
        other.announce()  # An unverified log takes only an operator's change.
        before = c.status()["published"]
        c.admin("provider", "deny", Publisher(c, "spammer").key.id, check=False)
        wait("one more publication", lambda: c.status()["published"] > before)
        until(shows, 50, 1)
    until(lambda: not c.status().get("problems"), 10, 1)
    old, new = (c.count(content, p, flags=["--timeout", "1s"]) for content in (removed, added))
    return "found" in old or "absent" in new, "removed: %s; added: %s; status: %s" % (old, new, c.status().get("problems") or "Healthy")


main(test)
