#!/usr/bin/env python3
"""An index that went back in time brings removed content back for good, since it reads two later chains of one provider in the wrong order.

Trigger: after the point, a provider adds a context through a publishing service that was allowed long before. It then removes that context in its own
chain. Both are acknowledged. The operator restores to the point, and gives `ingest resume`. The service takes 0.3 s for a request, and never announces
to the new index. No operator command is left out. CONTROL=1 makes the provider's own server the slower one.
Promises B4, B5 and O10: `ingest resume` "catches up with the chains". The content existed neither at the point nor at the end.
Cause: repeatLater (internal/tools/admin/archiveuntil.go) announces all later chains at once, and drops the order that the archived log has.
A reindex refuses to open in the same case. Here nothing warns, and status is Healthy.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--poll", "2s"])
    first, second = ("file://" + c.path(name) for name in ("archive", "archive-2"))
    for process in c.members + c.nodes:
        process.flags += ["--archive", first]
    c.start().await_healthy()
    other, p, service = (Publisher(c, name) for name in ("other", "provider", "service"))
    kept, removed = hashes("kept", 20), hashes("removed", 200)
    c.admin("provider", "allow", p.id, other.id, quiet=True)
    c.admin("provider", "allow-publisher", p.id, service.id, quiet=True)
    c.admin("archive", "snapshot", quiet=True)
    other.publish("kept", kept)
    point = c.status()["acknowledged"]
    service.publish("a", removed, provider=p.key)
    removal = p.publish("a", remove=True)
    wait("the removal", lambda: c.count(removed, p) == {"absent": 200})
    service.delay, p.delay = (0, 1) if CONTROL else (0.3, 0)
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
    if r.returncode:
        raise SetupFailed("restore: " + r.stderr)
    c.start()
    wait("the content to be back", lambda: c.count(kept, other) == {"found": 20}, 90, 1)
    c.admin("ingest", "resume")
    wait("the provider's announce", lambda: p.announce()[0] == 204)
    c.await_state(removal, seconds=60)
    time.sleep(15)
    got = c.count(removed, p)
    return "found" in got, "the removal is %s; its 200 hashes: %s; problems: %s" % (c.state(removal), got, c.status().get("problems"))


main(test)
