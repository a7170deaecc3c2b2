#!/usr/bin/env python3
"""`group replace` counts a spare that has copied nothing as a complete node (C11, O5, O19).

An operator moves a group to three new machines, with one `group replace` for each node and no wait between. The second
and third should be refused. They are accepted if they come before the spares have fetched the first order's map. The
new map then names no node that has the data: nothing is acknowledged ever again, no command undoes it, and after the
next restart of the cluster every lookup fails too, although the three old nodes are up and hold everything.

The orders are given at once, as a tool that runs on every host would, with no fault. If the race is lost, it is tried again.
IN_TURN=1 gives them one after another, just after a node of another group has died, which holds a round open.
CONTROL=1 gives them one after another with --wait.
"""

import os
import threading
import time
from rig import *

IN_TURN = os.environ.get("IN_TURN") == "1"


def scenario():
    c = Cluster().plan(nodes=6 if IN_TURN else 3, cache=64, patience=90).start().await_healthy()
    for _ in range(3):
        c.add_node().start()
    old = [cid_of("old%d" % i) for i in range(50000)]
    if not c.publish_cids("old", old, check=False):
        raise SetupFailed(c.last_publish)
    stop = threading.Event()

    def ingest(provider):
        i = 0
        while not stop.is_set():
            i += 1
            c.publish_cids("c%d" % i, [cid_of(provider + str(i))], provider=provider, timeout=3, check=False)

    providers = [threading.Thread(target=ingest, args=(p,)) for p in "pqr" if c.provider_port(p)]
    for t in providers:
        t.start()

    def settled():
        s = c.status()
        return s.get("problems") == [] and not s["moving"] and all(n["complete"] for n in s["nodes"])

    try:
        for attempt in range(1, 3 if CONTROL else 9):
            wait("a settled cluster", settled, 30)
            time.sleep(1)
            groups = c.status()["map"]["groups"]
            names, results = [n["name"] for n in groups[0]["nodes"]], []
            replace = lambda name, *flags: results.append(c.admin("group", "replace", name, *flags, check=False).outcome)
            if CONTROL:
                for name in names:
                    replace(name, "--wait")
            elif IN_TURN:
                other = next(n for n in c.nodes if n.name == groups[1]["nodes"][0]["name"])
                other.kill()
                time.sleep(0.5)
                for name in names:
                    replace(name)
                other.start()
            else:
                orders = [threading.Thread(target=replace, args=(name,)) for name in names]
                [t.start() for t in orders], [t.join() for t in orders]
            say("attempt", attempt, [text.splitlines()[0][:75] for _, text in results])
            if not wait("", lambda: not c.status().get("moving", True), 20, needed=False):
                break
        else:
            return False, "the group was never left without a complete node"
    finally:
        stop.set()
        for t in providers:
            t.join()
    say("status:", c.problems())
    newcomer = c.status()["map"]["groups"][0]["nodes"][0]["name"]
    for cure in (["group", "cancel"], ["group", "replace", newcomer]):
        say(" ".join(cure), "->", c.admin(*cure, check=False).text)
    say("lookups (found, absent, failed):", c.tally(old[:100]))
    for p in c.procs:
        p.stop()
    for p in c.procs:
        p.start()
    if c.publish_cids("later", [cid_of("later")], timeout=30, check=False):
        return False, "the cluster recovered after a restart"
    lookups = c.tally(old[:100])
    say("entries:", {n["name"]: n["entries"] for n in c.status()["nodes"]})
    return True, "nothing is acknowledged, also after a restart of everything; lookups (found, absent, failed): %s" % (lookups,)


main(scenario)
