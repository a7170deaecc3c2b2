#!/usr/bin/env python3
"""A leader whose disk takes writes but whose reads hang keeps the lead, and nothing is acknowledged (C9, C16, C19).

strace delays each pread64 of the leader's table files by ten minutes. Advertisements are published until one needs a block of the table
that is not in memory. Needs strace.
CONTROL=1 does the same to a follower.
"""

import os
import subprocess
import time
import hx

hx.private_namespaces()


def scenario(c):
    c.plan(member_flags=["--log-retention", "8"]).start()
    content = hx.cids("content", 200)
    c.must_publish("content", content)
    leader = c.leader()
    victim = next(m for m in c.members if m is not leader) if hx.CONTROL else leader
    tracer = subprocess.Popen(
        ["strace", "-f", "-y", "-qq", "-o", c.root + "/trace", "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=600s", "-p", str(victim.child.pid)]
        + [word for n in range(300) for word in ("-P", "%s/table-1/%06d.sst" % (os.path.realpath(victim.dir), n))]
    )
    c.others.append(tracer)
    time.sleep(1)
    try:
        for i in range(12):
            began = time.time()
            if not c.publish("more-%d" % i, hx.cids("more-%d" % i, 30000), timeout=10) and not hx.wait("", lambda: c.publish("", timeout=10), 60, needed=False):
                break
            time.sleep(2)
        else:
            return False, "12 advertisements were acknowledged; %d reads hung" % open(c.root + "/trace").read().count("pread64(")
        hx.say(
            "advertisement",
            i + 1,
            "waited %.0f s; hung:" % (time.time() - began),
            [l[l.find("<") : l.find(">") + 1].replace(c.root, "") for l in open(c.root + "/trace") if "pread64(" in l][:4],
        )
        same = c.status().get("leader") == leader.mesh
        hx.say("same leader:", same, "; its /ready:", hx.get(leader.url + "/ready"), "; lookups (found, absent, failed):", c.count(content))
        hx.say("status:", c.admin("status")[1][:400])
    finally:
        victim.child.kill(), tracer.kill()
    began = time.time()
    hx.say("after killing it:", c.publish("", timeout=30), "in %.1f s" % (time.time() - began))
    return True, "nothing was acknowledged for over 60 s" + ", under the same leader" * same


hx.main(scenario)
