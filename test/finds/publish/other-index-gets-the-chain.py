#!/usr/bin/env python3
"""Shows that a --dir of its own does not keep a chain from another index (I28), if the key and the port are the same.

A provider uses its Kubo key and its one open port for a real index, and later for a staging index, with another --dir
and without --share-chain. The real index polls that port, takes the staging chain for a new chain of the provider, and
applies it: it lists the staging content, replaces the provider's address, and carries out the staging chain's removals.
CONTROL=1 gives the staging run another port. It takes a poll, so about a minute.
"""

import base64
import json
import hx


def scenario(w):
    real, staging, key = w.up("real"), w.up("staging", hx.PORT + 40), hx.Key()
    config = w.write("config", json.dumps({"Identity": {"PeerID": key.id, "PrivKey": base64.b64encode(key.private).decode()}}))
    same = ["--key", config, "--listen", "127.0.0.1:%d" % (hx.PORT + 30)]
    there = same if not hx.CONTROL else ["--key", config, "--listen", "127.0.0.1:%d" % (hx.PORT + 31)]
    live, other, trial = hx.cids("x", 3)
    real.must_publish("for-real", *same, "--context", "site", "--addr", "/dns4/real.example/tcp/4001", live)
    real.must_publish("for-real", *same, "--context", "docs", other)
    staging.must_publish("for-staging", *there, "--context", "site", "--replace", "--addr", "/dns4/staging.example/tcp/4001", trial)
    w.start([hx.HUSHDEX, *staging.publish_argv("for-staging", *there, "--serve")])
    hx.until(lambda: real.absent([live]), 80, 1)
    leaked, lost, addrs = not real.absent([trial]), real.absent([live]) == 1, real.find([other])[0]["records"][0]["addrs"]
    return leaked or lost, "in the real index: staging content listed: %s; real content withdrawn: %s; address: %s" % (leaked, lost, addrs[0])


hx.main(scenario)
