#!/usr/bin/env python3
"""An index that went back in time fetches a stolen key's removal from the thief's server again, although the provider serves a corrected chain.

Trigger: the manual's example. A thief with the provider's key serves the chain, with a removal added, at his own address. The operator restores to
before that. The provider's own server never had the removal, and the thief announces nothing to the new index.
MODE=ahead: the provider also adds to its corrected chain, and announces that before `ingest resume`, which the pause refuses.
CONTROL=1: the thief's server is down.
Promise O10. docs/archive.md, step 5: "revoke the stolen publisher, or have the provider serve a corrected chain".
Cause: laterChains (internal/tools/admin/laterchains.go) announces each later address to the new index, also those of the undone steps. The restore
lists them, but no command drops one. A provider's own key cannot be revoked, and `unlist` stops the honest provider too.
"""

from rig import *

AHEAD = os.environ.get("MODE") == "ahead"


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--poll", "2s"])
    first, second = ("file://" + c.path(name) for name in ("archive", "archive-2"))
    for process in c.members + c.nodes:
        process.flags += ["--archive", first]
    c.start().await_healthy()
    p, thief, content = Publisher(c, "provider"), Publisher(c, "provider"), hashes("a", 200)
    c.admin("provider", "allow", p.id, quiet=True)
    p.publish("a", content)
    c.admin("archive", "snapshot", quiet=True)
    p.publish("b", hashes("b", 5))
    before = c.status()["acknowledged"]
    thief.blocks, thief.head = dict(p.blocks), p.head
    thief.publish("a", remove=True)
    thief.down = CONTROL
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
        str(before),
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
    wait("the content to be back", lambda: c.count(content, p) == {"found": 200}, 90, 1)
    if AHEAD:
        p.add("c", hashes("c", 5))
        say("the provider's announce gets", p.announce())
    c.admin("ingest", "resume")
    until(lambda: "absent" in c.count(content, p), 15, 1)
    got = c.count(content, p)
    return "absent" in got, "200 hashes were back; after `ingest resume`: %s" % got


main(test)
