#!/usr/bin/env python3
"""While one group is down, a front whose store is damaged never mends itself, though a front holds no slot at all.

Trigger: two groups, whose shard map has changed at least once (here by `key rotate`). One group is down. A front starts with a damaged manifest.
MODE=node: it is a node of the sound group instead, of which a second node is dead. Takedowns then fail everywhere, since no group has a majority.

Promise (C27, C12): damaged files are mended unaided, and with a group down, lookups and takedowns go on in the others.

Cause: Repairer.wholeSlots (node/replica/repair) takes a store that does not open to hold every slot, even a front's, so proveStore waits for a
node of every group. 949f21bb holds.

CONTROL=1 leaves one node of the other group up.
"""

from rig import *

NODE = os.environ.get("MODE") == "node"


def test() -> tuple[bool, str]:
    c = Cluster().plan(nodes=6, fronts=1).start().await_healthy()
    publisher, content = Publisher(c, "provider"), hashes("content", 2000)
    publisher.publish("content", content)
    c.admin("key", "rotate")
    time.sleep(6)  # The nodes flush.
    sound, down = ([p for p in c.nodes if p.name in {n["name"] for n in g["nodes"]}] for g in c.status()["map"]["groups"])
    victim = sound[0] if NODE else c.fronts[0]
    c.stop(down[1:] if CONTROL else down)
    c.stop([victim, *sound[1:2] * NODE])
    with open(victim.dir + "/data/store/MANIFEST", "r+b") as manifest:
        manifest.seek(20)
        manifest.write(b"damaged")
    victim.start()
    mended = until(lambda: victim.get("/ready")[0] == 200, 40, 0.5)
    say("/ready:", victim.get("/ready"))
    say("status:", *c.status().get("problems") or [])
    denied = c.admin("content", "deny", cids_of(content)[-1], "--wait", "10s", check=False).returncode == 0
    got = c.count(content[:100], publisher, via=[victim], flags=["--only-given-urls"])
    return not mended, "%s is ready within 40 s: %s; it finds %d of 100 hashes; a takedown succeeds: %s" % (victim.name, mended, got.get("found", 0), denied)


main(test)
