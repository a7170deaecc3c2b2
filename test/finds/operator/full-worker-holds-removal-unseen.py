#!/usr/bin/env python3
"""A removal waits for a worker's full disk, while status is Healthy and the worker is ready.

Trigger: the only worker's disk fills up. Additions are still acknowledged. A provider then removes a context.
CONTROL=1 leaves room. Needs a mount namespace, as under `run`.
Promises B4, O27. The script holds if the removal is applied in 60 s, or status has a problem by then.
Cause: Require's failure reaches only the chain's Waiting. Neither the heartbeat nor /ready says that the notes cannot be written.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "2s"])
    worker = c.workers[0]
    os.makedirs(worker.dir, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "tmpfs", worker.dir], check=True)
    p, removed = Publisher(c.start().await_healthy(), "p"), hashes("removed", 20)
    p.publish("removed", removed)
    time.sleep(3)
    subprocess.run(["dd", "if=/dev/zero", "of=" + worker.dir + "/filler", "bs=4096", "count=%d" % (1 if CONTROL else 4096)], capture_output=True)
    p.publish("added", hashes("added", 5))
    p.add("removed", remove=True)
    wait("the announce", lambda: p.announce()[0] == 204)
    gone = until(lambda: c.count(removed, p) == {"absent": 20}, int(os.environ.get("PAUSE", "65")), 2)
    c.admin("status", check=False)
    c.admin("provider", "status", p.id, check=False)
    problems = c.status().get("problems")
    return not gone and not problems, "20 removed hashes: %s; problems: %s; /ready: %s" % (c.count(removed, p), problems, worker.get("/ready"))


private_namespaces()
main(test)
