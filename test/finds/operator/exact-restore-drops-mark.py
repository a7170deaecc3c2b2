#!/usr/bin/env python3
"""A reindex undoes a killed command's takedown, if a restore without --reindex was tried first and a backup ran meanwhile.

Trigger: `content deny` is killed while it waits, and takes effect. Every disk is lost. The operator first restores without --reindex.
Status says "take a backup and run `hushdex catalog restore --reindex`", and the operator does so, with --keep admin/orders.
MODE=late: the nodes keep their disks, and the periodic backup runs before they are started. They then refuse the catalog.
CONTROL=1: no backup is taken in between.
Promises O17, O25; catalog.md: "a reindex treats it as such a note".
Cause: a restore without --reindex ignores the mark, and SaveOrders then removes it, though that catalog lacks the command.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    p, content, backup, keep = Publisher(c, "p"), hashes("a", 5), c.path("backup"), ["--keep", c.orders()]
    c.admin("provider", "allow", p.id)
    p.publish("a", content)
    c.admin("catalog", "backup", backup)
    c.nodes[0].signal(signal.SIGSTOP)
    command = c.spawn("content", "deny", *cids_of(content))
    wait("the order", lambda: cids_of(content)[0] in c.admin("content", "list", quiet=True).stdout, 30, 0.01)
    command.kill()
    c.nodes[0].signal(signal.SIGCONT)
    wait("the takedown", lambda: c.count(content, p) == {"denied": 5})
    wait("the mark", lambda: os.path.exists(c.orders() + "-unsaved"), 0)
    c.stop(c.procs)
    c.workers[0].wipe()
    late = os.environ.get("MODE") == "late"
    for process in c.members + ([] if late else c.nodes):
        process.wipe()
    c.run("catalog", "restore", backup, "--dir", c.members[0].dir, "--nodes-stopped", *keep, check=False).check_returncode()
    advice = lambda: say(wait("advice", lambda: [x for x in c.status().get("problems") or [] if "--reindex" in x], 30))
    c.start(c.members if late else None)
    wait("a leader", lambda: c.status().get("leader"))
    time.sleep(3)
    if not late:
        advice()
    if not CONTROL:
        c.admin("catalog", "backup", backup, check=False)
    c.start()
    advice()
    say("the mark is there:", os.path.exists(c.orders() + "-unsaved"))
    c.restore(backup, "--reindex", "--nodes-stopped", *keep)
    if not c.open(15):
        return False, "catalog open refuses"
    got = c.count(content, p)
    return "found" in got, "5 CIDs were denied; after a plain `catalog open`: %s; problems: %s" % (got, c.status().get("problems"))


main(test)
