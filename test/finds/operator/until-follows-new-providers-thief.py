#!/usr/bin/env python3
"""An index that went back in time is Healthy, and answers wrongly for a provider that began after the point.

Trigger: after the point a new provider adds a context. Then
  MODE=thief (default)  a thief with its key removes that, at his own address;
  MODE=fork             it removes that, and forks from before the removal;
  MODE=skip             the operator skips an advertisement whose entries are gone, and the provider removes that context.
CONTROL=1: it only removes the context.
Promises B4, O10; archive.md: status lists each provider whose later changes are missing.
Cause: the restore announced each new provider's last head at its last addresses, whatever had happened on the way.
"""

from rig import *

MODE = "plain" if CONTROL else os.environ.get("MODE", "thief")


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"])
    first, second = ("file://" + c.path(name) for name in ("archive", "archive-2"))
    for process in c.members + c.nodes:
        process.flags += ["--archive", first]
    other, p, thief = (Publisher(c.start().await_healthy(), name) for name in ("other", "p", "p"))
    other.publish("o", hashes("o", 5))
    c.admin("archive", "snapshot", quiet=True)
    other.publish("o2", hashes("o2", 5))
    point, content = c.status()["acknowledged"], hashes("a", 20)
    p.publish("a", content)
    thief.blocks, thief.head = dict(p.blocks), p.head
    if MODE == "skip":
        gone = p.add("gone", hashes("gone", 5))
        p.missing.add(p.entries[gone])
        p.announce()
        c.await_state(gone, "waiting", seconds=60)
        c.admin("provider", "skip", p.id)
    (thief if MODE == "thief" else p).publish("a", remove=True)
    if MODE == "fork":
        p.head = thief.head
        p.publish("b", hashes("b", 5))
    c.stop(c.procs)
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
    wait("answers", lambda: c.count(hashes("o", 5), other) == {"found": 5}, 90, 1)
    c.admin("ingest", "resume")
    time.sleep(8)
    until(lambda: not c.status().get("problems"), 7, 1)
    problems, got = c.status().get("problems"), c.count(content, p)
    return p.id not in str(problems) and got != {"found" if MODE == "thief" else "absent": 20}, "the context: %s; problems: %s" % (got, problems)


main(test)
