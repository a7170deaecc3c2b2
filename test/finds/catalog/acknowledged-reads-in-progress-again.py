#!/usr/bin/env python3
"""An advertisement that was acknowledged, and that lookups show, reads `in-progress` and `Indexed: false` again (I6, O26).

Trigger: one group of two is down. `provider deny` and `provider allow` both succeed. From then on, and until the group is back,
every old advertisement of that provider says that it is not yet acknowledged. After the deny alone it says so too, and not `hidden`.
CONTROL=1: the same commands with no group down.

Cause: adStatus (catalog/ledger/status.go) gives InProgress while the provider's HiddenAt is past the acknowledged position. Orders
wait only for the visible position, and an unserved group holds the acknowledged one back.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(nodes=6).start().await_healthy()
    publisher, content = Publisher(c, "provider"), hashes("content", 5000)
    ad = publisher.publish("content", content)
    names = {n["name"] for n in c.status()["map"]["groups"][1]["nodes"]}
    if not CONTROL:
        c.stop([p for p in c.nodes if p.name in names], signal.SIGKILL)
    time.sleep(4)
    for order in "deny", "allow":
        c.admin("provider", order, publisher.id)
        say("its state:", c.state(ad))
    back = until(lambda: c.state(ad) == "acknowledged", 8)
    return not back, "the advertisement is %s, and lookups give %s" % (c.state(ad), c.count(content[:100], publisher))


main(test)
