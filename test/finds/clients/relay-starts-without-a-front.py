#!/usr/bin/env python3
# Shows that a relay with the name and two fronts' URLs refuses every lookup, for as long as one front is stopped, although the other is
# healthy and status says Healthy. One front is stopped in good order, and the other and the relay are later restarted, as in an
# upgrade. The index then no longer vouches for the stopped one. CONTROL=1 does not restart the other front.
from clients import *
import collections


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "2")
    publish_as(c, "alice", "site", [cid_of("a")])
    time.sleep(4)
    for i, front in enumerate(c.fronts[: 1 if CONTROL else 2]):
        os.kill(front.pid, signal.SIGTERM)
        wait("the front to stop", lambda: request(c.front_urls[i] + "/health")[0] == 0)
        time.sleep(4)
    if not CONTROL:
        w.background(front.argv, "front.log")
    wait("the front", lambda: request(c.front_urls[1] + "/ready")[0] == 200)
    time.sleep(4)
    named = ["--expect", json.loads(c.admin("status", "--json", check=False).stdout)["name"]]
    relay = start_proxy(w, "relay", PORT + 80, *named, "--index", c.front_urls[0], "--index", c.front_urls[1])
    seen, end = collections.Counter(), time.time() + 20
    while time.time() < end:
        seen[("found", "nobody has it", "error")[w.run("find", "--relay", relay, cid_of("a"), check=False).returncode]] += 1
        time.sleep(0.3)
    print("status:", c.admin("status", check=False).stdout.splitlines()[0], "\nthe relay's /ready:", request(relay + "/ready"))
    print("find with the same URLs exits with", w.run("find", *named, "--index", ",".join(c.front_urls), cid_of("a"), check=False).returncode)
    return seen["error"] > seen["found"], "with one of two fronts healthy, through the relay: %s" % dict(seen)


main(test)
