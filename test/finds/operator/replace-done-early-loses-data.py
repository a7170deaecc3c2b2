#!/usr/bin/env python3
"""`group replace --wait` says "done" before the new node has any data, so the loss of ONE disk then loses the group.

The first spare stands still for about a second (a spare that is behind in the log reports the same). `group replace node-1 --wait`
prints "done", and the guard lets node-2 be replaced as well. Both delete their shards, so only node-3 has them.
Its disk is then lost, which C2 covers, and the acknowledged content is on no node.
CONTROL=1 leaves out the pause, and loses the same disk at the same step."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    p = Publisher(c, "provider")
    total = 3000000
    for i in range(10):
        last = p.add("c%d" % i, hashes("c%d" % i, total // 10))
    p.announce()
    c.await_state(last, seconds=120)
    spares = c.start_spares(2)
    time.sleep(6)
    c.await_healthy()
    if not CONTROL:
        spares[0].signal(signal.SIGSTOP)
        threading.Timer(1.5, spares[0].signal, [signal.SIGCONT]).start()
    c.admin("group", "replace", "node-1", "--wait")
    if c.admin("group", "replace", "node-2", check=False).returncode:
        return False, "the second replacement was refused"

    def group_of(node):
        return [l.split()[1] for l in fetch(node.url + "/metrics")[1].splitlines() if l.startswith("hushdex_node_group ")]

    wait("node-2 to leave the group", lambda: group_of(c.nodes[1]) == ["0"], 30, 0.02)
    c.stop([c.nodes[2]], signal.SIGKILL)
    c.nodes[2].wipe()
    say("node-3 has lost its disk")
    c.start()
    sample = [h for i in range(10) for h in hashes("c%d" % i, 100)]
    end = time.time() + 45
    while (got := c.count(sample, p)) != {"found": 1000} and time.time() < end:
        time.sleep(1)
    status = c.status()
    for problem in status["problems"]:
        say("Problem:", problem)
    say("entries on each node, of %d:" % total, {n["name"]: n["entries"] for n in status["nodes"]})
    return got != {"found": 1000}, "after the loss of one disk, 1000 acknowledged hashes are: %s" % got


main(test)
