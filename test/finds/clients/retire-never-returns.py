#!/usr/bin/env python3
# Shows that `key retire` often never returns on a healthy cluster with fronts, although every front has the change within a second.
# It asks the catalog for its status once, at once, and then looks at that same answer for ever. No fault is needed.
# CONTROL=1 leaves out the fronts.
from clients import *


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "0" if CONTROL else "2")
    publish_as(c, "alice", "site", [cid_of("a")])
    hung = 0
    for _ in range(4):
        c.admin("key", "rotate")
        p = w.background([HUSHDEX, "key", "retire", "--dir", c.dir], "retire.log")
        try:
            p.wait(float(os.environ.get("WAIT", 15)))
        except subprocess.TimeoutExpired:
            s = json.loads(c.admin("status", "--json").stdout)
            print("still waiting; published: %d, the fronts: %s" % (s["published"], [(f["state"], f["position"]) for f in s["fronts"]]))
            hung += 1
            p.terminate()
            p.wait()
    return hung > 0, "%d of 4 runs of `key retire` did not return, with the cluster Healthy" % hung


main(test)
