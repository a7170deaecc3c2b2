#!/usr/bin/env python3
"""Shows that two folders of release 202b94c (OLD_BIN_202B94C), with one key and one URL, answer each other's index (I28).

The staging folder is served by this release, and the real index takes its chain at the next poll. CONTROL=1 gives it another port.
"""

import base64
import json
import os
import signal
import subprocess
import time
import hx


def scenario(w):
    real, staging, key = w.up("real"), w.up("staging", hx.PORT + 40), hx.Key()
    workers = [p for p in real.info["processes"] if p["role"] == "ingest"]
    for worker in workers:
        os.kill(worker["pid"], signal.SIGKILL)
    time.sleep(0.5)
    for worker in workers:
        w.start(worker["argv"] + ["--poll", "1s"])
    time.sleep(3)
    config = w.write("config", json.dumps({"Identity": {"PeerID": key.id, "PrivKey": base64.b64encode(key.private).decode()}}))
    here, there = (["--key", config, "--listen", "127.0.0.1:%d" % (hx.PORT + 30 + n)] for n in (0, int(hx.CONTROL)))
    live, trial = hx.cids("x", 2)
    for index, folder, reach, content in ((staging, "for-staging", there, trial), (real, "for-real", here, live)):
        argv = index.publish_argv(folder, *reach, "--context", folder, "--addr", hx.ADDR, content)
        r = subprocess.run([os.path.join(os.environ["OLD_BIN_202B94C"], "hushdex"), *argv], capture_output=True, text=True)
        hx.need(r.returncode == 0, r.stderr)
    w.start([hx.HUSHDEX, *staging.publish_argv("for-staging", *there, "--serve")])
    leaked = bool(hx.until(lambda: not real.absent([trial]), 10, 1))
    return leaked, "the real index lists the staging content: %s" % leaked


hx.main(scenario)
