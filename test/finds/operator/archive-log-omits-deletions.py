#!/usr/bin/env python3
"""`archive log` has no line for the step that deletes a silent provider, so the operator cannot find the point to go back to.

Trigger: workers run with too short a --delete-after, and a provider is down for that long. All its content goes. MODE=hide: --hide-after.
CONTROL=1 has the provider remove the content itself.

Promise O11 (docs/archive.md): `archive log` "lists every change and operator command with its time and position".

Cause: describeAdvance (internal/tools/admin/archivelog.go) has lines only for a step's advertisements, and this step has none.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "1s", "--%s-after" % os.environ.get("MODE", "delete"), "4s"])
    url = "file://" + c.path("archive")
    for process in c.members + c.nodes:
        process.flags += ["--archive", url]
    c.start().await_healthy().admin("archive", "snapshot")
    p, content = Publisher(c, "provider"), hashes("a", 100)
    Publisher(c, "other").publish("a", hashes("other", 5))
    p.publish("a", content)
    before = c.status()["acknowledged"]
    if CONTROL:
        p.publish("a", remove=True)
    else:
        p.down = True
    wait("the content to be gone", lambda: c.count(content, p) == {"absent": 100}, 60, 1)
    r = c.run("archive", "log", "--archive", url, "--credentials", c.credentials, "--since", str(before), check=False)
    r.check_returncode()
    return p.id not in r.stdout, "100 hashes have gone since position %d, and the log lists: %s" % (before, r.stdout or "nothing")


main(test)
