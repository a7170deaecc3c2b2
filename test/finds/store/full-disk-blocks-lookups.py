#!/usr/bin/env python3
"""Shows that lookups fail at every replica, for as long as it lasts, once the nodes' disks are nearly full.

The three nodes of a group have disks of one size, so they fill together. With room for the write-ahead log
but not for a flush, the nodes go on logging rounds, which are acknowledged, but never put them into the store.
Every bucket that those rounds touch is then refused by all three: acknowledged content, and old content too.

Default: ingestion itself fills the last 58 MiB (about 100 s).
TRICKLE=1: 8 MiB are left; after 2 minutes a provider changes its address, and none of its content is found (about 170 s).
CONTROL=1: the same with disks that have room. Needs root, for loop devices.
"""

from kit import *

private_namespaces()
TRICKLE = os.environ.get("TRICKLE") == "1"


def leave_free(c, mib):
    for n in c.named("node"):
        with open(c.path(n) + "/other-data", "wb") as f:
            os.posix_fallocate(f.fileno(), 0, 1 if CONTROL else shutil.disk_usage(c.path(n)).free - (mib << 20))


def test():
    c = planned()
    for node in c.nodes:
        c.loop_disk(node, 256)
    c.start().await_ready()
    publish_as(c, "old", "old", hex_hashes("old", 400000))
    old = hex_hashes("old", 400000, 0, 4000)
    time.sleep(6)  # the nodes flush
    if TRICKLE:
        leave_free(c, 8)
        publish_as(c, "new", "c0", hex_hashes("c0", 200000))
        new = hex_hashes("c0", 200000, 0, 2000)
        time.sleep(122)
        say("before the change of address:", dict(c.reasons(old)))
        publish_as(c, "old", None, None, "--addr", "/dns4/moved.example/tcp/4001")
        acknowledged, wait = time.time(), 0
    else:
        leave_free(c, 58)
        for i in range(11):
            if not publish_as(c, "new", "c%d" % i, hex_hashes("c%d" % i, 200000), timeout=10, check=False):
                break
            acknowledged, new, wait = time.time(), hex_hashes("c%d" % i, 200000, 0, 2000), 61
        say("free MiB:", [shutil.disk_usage(c.path(n)).free >> 20 for n in c.named("node")])
    if c[c.named("node")[0]].metric("hushdex_node_positions_behind"):
        time.sleep(max(0, acknowledged + wait - time.time()))
    age = time.time() - acknowledged
    a, b = c.reasons(old, flags=["--timeout", "3s"]), c.reasons(new, flags=["--timeout", "3s"])
    say("old content:", dict(a), " last acknowledged content:", dict(b))
    say("/ready:", [node.get("/ready", 2)[0] for node in c.nodes], " positions behind:", [node.metric("hushdex_node_positions_behind") for node in c.nodes])
    for n in c.named("node"):
        os.remove(c.path(n) + "/other-data")
    time.sleep(4)
    say("with space freed:", dict(c.reasons(old + new)))
    return a["found"] + b["found"] < 200, "%d s after the last acknowledgement, %d of 100 lookups of old content and %d of 100 of new content succeed" % (
        age,
        a["found"],
        b["found"],
    )


main(test)
