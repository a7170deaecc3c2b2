#!/usr/bin/env python3
"""A sound cluster of 949f21bb refuses every lookup after the upgrade, if it once got over a mistaken restore as the manual says.

Trigger: under 949f21bb, `catalog restore --archive` is run by mistake. The operator deletes its folder and gives `archive detach`, and the
cluster goes on, Healthy. Later it is upgraded. CONTROL=1 leaves the mistaken restore out.
Promise O29: any release upgrades directly on the same folders. docs/archive.md: "delete the folder that it made, and detach the old catalog".
Cause: Gate.found (internal/catalog/archiving) now fences a detached catalog too, unless its Attachment is Overruled. 949f21bb did not write that field.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(program=os.environ["OLD_BIN_949F21B"] + "/hushdex")
    url = "file://" + c.path("archive")
    for process in c.members + c.nodes:
        process.flags += ["--archive", url]
    c.start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("a", 20)
    p.publish("a", content)
    if not CONTROL:
        c.run("catalog", "restore", "--archive", url, "--dir", c.path("mistake"), "--credentials", c.credentials, check=False)
        shutil.rmtree(c.path("mistake"))
        wait("the fence", lambda: "has taken this one's place" in str(c.status().get("problems")))
    c.admin("archive", "detach")
    p.publish("b", hashes("b", 3))
    c.await_healthy().stop(c.procs)
    c.program = HUSHDEX
    c.start()
    time.sleep(10)
    until(lambda: not c.status().get("problems"), 15, 1)
    got = c.count(content, p, flags=["--timeout", "1s"])
    return got != {"found": 20}, "Healthy before the upgrade; after it: %s; %s" % (got, c.status().get("problems"))


main(test)
