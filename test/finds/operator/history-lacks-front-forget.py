#!/usr/bin/env python3
"""`front forget` is an order that `catalog history` does not list, and it takes no --reason.

A front is killed and forgotten, which silences status and two alerts. CONTROL=1 gives `group balance` instead."""

from rig import *


def test():
    c = Cluster().plan(fronts=1).start().await_healthy()
    time.sleep(4)
    c.stop([c.fronts[0]], signal.SIGKILL)
    wait("status to miss the front", lambda: c.status().get("fronts_down"))
    order = ["group", "balance"] if CONTROL else ["front", "forget", "front-1"]
    c.admin(*order)
    history = c.admin("catalog", "history").stdout
    return " ".join(order) not in history, "after `%s` the history has %d orders" % (" ".join(order), len(history.splitlines()) - 1)


main(test)
