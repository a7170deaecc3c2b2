#!/usr/bin/env python3
"""With one of its two fronts stopped, a Healthy index gives every new client an error in place of "nobody has it" (R5, C9, a863957).

Front 2 is stopped in good order, so the catalog drops it, and only front 1's memory vouches for its URL. Front 1 is then restarted.
CONTROL=1 kills front 2 in place of stopping it."""

from rig import *


def test():
    c = Cluster().plan(fronts=2).start().await_healthy()
    alice, there, absent = Publisher(c, "alice"), hashes("a", 10), hashes("absent", 10)
    alice.publish("site", there)
    first, second = c.fronts
    named = ["--expect", c.status()["name"]]
    time.sleep(2)
    c.stop([second], signal.SIGKILL if CONTROL else signal.SIGTERM)
    time.sleep(4)
    c.stop([first])
    first.start()
    wait("front 1", lambda: first.get("/ready")[0] == 200)
    time.sleep(8)
    problems, fronts = c.status().get("problems"), c.count(absent, alice, via=c.fronts, flags=named)
    if c.count(there, alice, via=c.fronts, flags=named) != {"found": 10}:
        raise SetupFailed("the index does not serve")
    return {"absent": 10} != fronts, "10 CIDs of nobody's, at both fronts: %s (status has %d problems)" % (fronts, len(problems or []))


main(test)
