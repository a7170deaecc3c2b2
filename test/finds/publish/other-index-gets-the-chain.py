#!/usr/bin/env python3
"""Shows that a --dir of its own does not keep a chain from another index (I28), if the key and the port are the same.

A provider uses its Kubo key and its one open port for a real index, and later for a staging index, with another --dir
and without --share-chain. The real index polls that port, takes the staging chain for a new chain of the provider, and
applies it: it lists the staging content, replaces the provider's address, and carries out the staging chain's removals.
CONTROL=1 gives the staging run another port. It takes a poll, so about a minute.
"""

import base64
import json
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    real, staging, key = start_index(w, "real"), start_index(w, "staging", PORT + 40), Key()
    config = w.write("config", json.dumps({"Identity": {"PeerID": key.id, "PrivKey": base64.b64encode(key.private).decode()}}))
    same = ["--key", config, "--listen", "127.0.0.1:%d" % (PORT + 30)]
    there = same if not CONTROL else ["--key", config, "--listen", "127.0.0.1:%d" % (PORT + 31)]
    live, other, trial = cids("x", 3, "-")
    run_publish(real, "for-real", *same, "--context", "site", "--addr", "/dns4/real.example/tcp/4001", live)
    run_publish(real, "for-real", *same, "--context", "docs", other)
    run_publish(staging, "for-staging", *there, "--context", "site", "--replace", "--addr", "/dns4/staging.example/tcp/4001", trial)
    w.background([HUSHDEX, *publish_argv(staging, "for-staging", *there, "--serve")])
    until(lambda: count_absent(real, [live]), 80, 1)
    leaked, lost, addrs = not count_absent(real, [trial]), count_absent(real, [live]) == 1, answers(real, [other])[0]["records"][0]["addrs"]
    return leaked or lost, "in the real index: staging content listed: %s; real content withdrawn: %s; address: %s" % (leaked, lost, addrs[0])


main(scenario)
