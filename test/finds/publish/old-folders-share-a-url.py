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
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    real, staging, key = start_index(w, "real"), start_index(w, "staging", PORT + 40), Key()
    workers = [p for p in real.procs if p.role == "ingest"]
    for worker in workers:
        os.kill(worker.pid, signal.SIGKILL)
    time.sleep(0.5)
    for worker in workers:
        w.background(worker.argv + ["--poll", "1s"])
    time.sleep(3)
    config = w.write("config", json.dumps({"Identity": {"PeerID": key.id, "PrivKey": base64.b64encode(key.private).decode()}}))
    here, there = (["--key", config, "--listen", "127.0.0.1:%d" % (PORT + 30 + n)] for n in (0, int(CONTROL)))
    live, trial = cids("x", 2, "-")
    for index, folder, reach, content in ((staging, "for-staging", there, trial), (real, "for-real", here, live)):
        argv = publish_argv(index, folder, *reach, "--context", folder, "--addr", ADDR, content)
        r = subprocess.run([os.path.join(os.environ["OLD_BIN_202B94C"], "hushdex"), *argv], capture_output=True, text=True)
        require(r.returncode == 0, r.stderr)
    w.background([HUSHDEX, *publish_argv(staging, "for-staging", *there, "--serve")])
    leaked = bool(until(lambda: not count_absent(real, [trial]), 10, 1))
    return leaked, "the real index lists the staging content: %s" % leaked


main(scenario)
