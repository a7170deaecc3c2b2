#!/usr/bin/env python3
"""Shows that `publish --serve`, which is to serve "until interrupted", ends by itself, and that the provider is then hidden (I27).

It is started, as after a reboot, while its ingest URL is down for a moment. The first announce fails and it exits 2.
The index, whose other worker is up and which has --hide-after, then leaves the provider out of answers.
It also exits when --timeout passes before the acknowledgement, as during a long rereading. CONTROL=1 leaves the worker up.
"""

import os
import signal
import time
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, content = start_index(w), cid_of("content")
    workers = [p for p in index.procs if p.role == "ingest"]

    def start(worker):
        p = w.background(worker.argv + ["--poll", "1s", "--hide-after", "8s"])
        time.sleep(1)
        require(until(lambda: http_call(worker.url + "/ready")[0] == 200, 30), "the worker did not start")
        return p

    for worker in workers:
        os.kill(worker.pid, signal.SIGKILL)
    time.sleep(0.5)
    first, _ = map(start, workers)
    reach = ["--listen", "127.0.0.1:%d" % (PORT + 30)]
    run_publish(index, "chain", "--context", "site", "--addr", ADDR, content, *reach)
    if not CONTROL:
        first.kill()
        first.wait()
    serve = w.background([HUSHDEX, *publish_argv(index, "chain", "--serve", *reach)])
    time.sleep(1)
    if not CONTROL:
        start(workers[0])
    hidden = bool(until(lambda: count_absent(index, [content]), 25, 1))
    return serve.poll() is not None, "--serve %s; its content is %s" % (
        "still runs" if serve.poll() is None else "exited %d" % serve.returncode,
        "absent" if hidden else "found",
    )


main(scenario)
