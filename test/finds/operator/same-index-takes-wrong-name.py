#!/usr/bin/env python3
"""A reindex with --same-index says that readers will accept it, and takes a name that none of them knows.

Trigger: the operator forgets --same-index, opens the index, sees readers fail, and restores the backup again with it, as the
command has advised. By then a takedown has given admin/orders the name of the first attempt.
Promise (docs/catalog.md): --same-index keeps the name. If the backup and the orders differ, only the operator knows which is meant.
CONTROL=1: the first attempt has --same-index too."""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    p, content, name = Publisher(c, "p"), hashes("a", 10), c.status()["name"]
    p.publish("a", content)
    c.admin("catalog", "backup", c.path("backup"))
    flags = ["--reindex", "--nodes-stopped", "--keep", c.orders()]
    c.restore(c.path("backup"), *flags, *(["--same-index"] if CONTROL else []))
    if not c.open(60):
        raise SetupFailed("catalog open")
    c.admin("content", "deny", cids_of(hashes("denied", 1))[0])
    try:
        c.restore(c.path("backup"), *flags, "--same-index")
    except SetupFailed as refusal:
        if CONTROL or "--expect" not in str(refusal) or name not in str(refusal):
            return True, str(refusal)
        c.restore(c.path("backup"), *flags, "--same-index", "--expect", name)
    if not c.open(60):
        raise SetupFailed("catalog open")
    got = c.await_healthy().count(content, p, flags=["--expect", name])
    return got != {"found": 10}, "a reader with the first name: %s" % got


main(test)
