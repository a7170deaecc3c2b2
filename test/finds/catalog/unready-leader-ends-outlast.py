#!/usr/bin/env python3
"""All lookups stop after --outlast, although two of three members run with their data and have never restarted (C9, C10).

Trigger: one follower is behind on a slow link, and the leader is killed. The third member is elected, and cannot commit until that follower has caught up.
CONTROL=1: the two are also cut from each other. That is a worse fault, but with no leader at all, lookups go on.
"""

from rig import *

private_namespaces()


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(member_flags=["--outlast", "10s"], cache=64, patience=90, own_gids=True).start().await_healthy()
    content = cids("content", 200)
    c.publish_cids("content", content)
    leader = c.leader()
    behind, third = (m for m in c.members if m is not leader)
    rule = "tcp dport %d meta length > 1000 limit rate over 200 kbytes/second drop" % behind.mesh_port
    c.nft("table inet slow { chain out { type filter hook output priority 0; %s; }; }" % rule)
    c.publish_cids("more", cids("more", 500_000), timeout=90)
    time.sleep(1)
    if CONTROL:
        c.cut(behind, third)
    leader.kill()
    failed = []
    for _ in range(5):
        time.sleep(5)
        failed.append(c.tally(content)[2])
        say(failed[-1], "lookups failed; the members say:", [m.why() for m in (behind, third)])
    return len(content) in failed, "of %d lookups every 5 s after the leader's death, %s failed" % (len(content), failed)


main(scenario)
