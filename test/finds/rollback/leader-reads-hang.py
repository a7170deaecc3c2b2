#!/usr/bin/env python3
"""A leader whose disk takes writes but whose reads hang keeps the lead, and nothing is acknowledged (C9, C16, C19).

strace delays each pread64 of the leader's table files by ten minutes. Advertisements are published until one needs a block of the table
that is not in memory. Needs strace.
CONTROL=1 does the same to a follower.
"""

import os
import subprocess
import time
from rig import *

private_namespaces()


def scenario():
    c = Cluster().plan(member_flags=["--log-retention", "8"], cache=64, patience=90, own_gids=True).start().await_healthy()
    content = cids("content", 200)
    c.publish_cids("content", content)
    leader = c.leader()
    victim = next(m for m in c.members if m is not leader) if CONTROL else leader
    tracer = subprocess.Popen(
        ["strace", "-f", "-y", "-qq", "-o", c.root + "/trace", "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=600s", "-p", str(victim.child.pid)]
        + [word for n in range(300) for word in ("-P", "%s/table-1/%06d.sst" % (os.path.realpath(victim.dir), n))]
    )
    c.children.append(tracer)
    time.sleep(1)
    try:
        for i in range(12):
            began = time.time()
            if not c.publish_cids("more-%d" % i, cids("more-%d" % i, 30000), timeout=10, check=False) and not wait(
                "", lambda: c.publish_cids("", timeout=10, check=False), 60, needed=False
            ):
                break
            time.sleep(2)
        else:
            return False, "12 advertisements were acknowledged; %d reads hung" % open(c.root + "/trace").read().count("pread64(")
        say(
            "advertisement",
            i + 1,
            "waited %.0f s; hung:" % (time.time() - began),
            [l[l.find("<") : l.find(">") + 1].replace(c.root, "") for l in open(c.root + "/trace") if "pread64(" in l][:4],
        )
        same = c.status().get("leader") == leader.mesh
        say("same leader:", same, "; its /ready:", fetch(leader.url + "/ready", timeout=2), "; lookups (found, absent, failed):", c.tally(content))
        say("status:", c.admin("status", check=False).text[:400])
    finally:
        victim.child.kill(), tracer.kill()
    began = time.time()
    say("after killing it:", c.publish_cids("", timeout=30, check=False), "in %.1f s" % (time.time() - began))
    return True, "nothing was acknowledged for over 60 s" + ", under the same leader" * same


main(scenario)
