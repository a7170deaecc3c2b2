#!/usr/bin/env python3
"""A chain's Head goes back behind an acknowledged removal. A reindex or `restore --until` then lists the removed content, and is Healthy.

Trigger, after the backup:
  MODE=moved (default)  a provider moves, and its old server keeps its last head. At the new one it adds a context, whose entries
                        get 404 for a moment, and removes another. No server ever goes back.
  MODE=until            the same, and the operator goes back to before the move.
  MODE=mirror           a mirror had applied the advertisement before the removal. The provider's server then goes back to that head.
CONTROL=1: the entries are served at once, or the server goes back only once the cluster is down.
Promises B4, O14, O15, and archive.md's step 4. The worker keeps its folder.
Cause: checkFollowed sets Progress.Head to the head of the address in use, though the cursor is past it. The next AtHead step
replaces the worker's note, and is also what laterChains.take keeps.
"""

from rig import *

MODE = os.environ.get("MODE", "moved")


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"])
    first, second = ("file://" + c.path(name) for name in ("archive", "archive-2"))
    for process in c.members + c.nodes if MODE == "until" else ():
        process.flags += ["--archive", first]
    p, removed = Publisher(c.start().await_healthy(), "p"), hashes("removed", 20)
    p.publish("removed", removed)
    other = Publisher(c, "mirror" if MODE == "mirror" else "p")
    if MODE == "mirror":
        c.admin("provider", "allow-publisher", p.id, other.id)
        other.blocks, other.head = p.blocks, p.head
        other.publish("mirrored", hashes("mirrored", 5), provider=p.key, signer=p.key)
        p.head = other.head
    elif MODE == "until":
        c.admin("archive", "snapshot", quiet=True)
        p.publish("kept", hashes("kept", 5))
    point = c.status()["acknowledged"]
    c.admin("catalog", "backup", c.path("backup"))
    if MODE == "mirror":
        p.publish("removed", remove=True)
        p.served_head = None if CONTROL else other.head
    else:
        other.blocks, other.head = dict(p.blocks), p.head
        added, removal = other.add("added", hashes("added", 5)), other.add("removed", remove=True)
        other.missing = set() if CONTROL else {other.entries[added]}
        wait("the announce", lambda: other.announce()[0] == 204)
        c.await_state(added, "acknowledged" if CONTROL else "waiting", seconds=60)
        other.missing = set()
        c.await_state(removal, seconds=60)
    time.sleep(int(os.environ.get("PAUSE", "8")))
    wait("the removal", lambda: c.count(removed, p) == {"absent": 20})
    say(fetch(c.running_worker().url + "/sync/status/" + p.id)[1])
    c.stop(c.procs)
    if MODE == "mirror":
        p.served_head = other.head
    if MODE == "until":
        for process in c.procs:
            process.dir += "-2"
            process.flags = [second if flag == first else flag for flag in process.flags]
        r = c.run(
            "catalog",
            "restore",
            "--archive",
            first,
            "--until",
            str(point),
            "--into",
            second,
            "--dir",
            c.members[0].dir,
            "--credentials",
            c.credentials,
            check=False,
        )
        say(r.stdout + r.stderr)
        r.check_returncode()
        c.start()
        wait("answers", lambda: c.count(removed, p) == {"found": 20}, 90, 1)
        c.admin("ingest", "resume")
        time.sleep(8)
    else:
        c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
        if not c.open(15):
            return False, "catalog open refuses"
    time.sleep(6)
    got, problems = c.count(removed, p), c.status().get("problems")
    return "found" in got and p.id not in str(problems), "20 removed hashes: %s; problems: %s" % (got, problems)


main(test)
