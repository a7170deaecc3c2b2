#!/usr/bin/env python3
"""Shows that a provider that --delete-after has deleted cannot come back with `hushdex publish` (I12, I22, I27).

ingestion.md: "--delete-after deletes it and stops polling. An announce ingests it again." A provider's machine is off for longer than that.
When it is back, its `publish --serve` takes the same index, at the same URL, for another one, announces nothing and exits 2. So does every other run.
CONTROL=1 brings the machine back while the provider is only hidden.
"""

import os
import signal
import time
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, content = start_index(w), cids("site", 5, "-")
    workers = [p for p in index.procs if p.role == "ingest"]
    for worker in workers:
        os.kill(worker.pid, signal.SIGKILL)
    time.sleep(0.5)
    for worker in workers:
        w.background(worker.argv + ["--poll", "1s", "--hide-after", "4s", "--delete-after", "10m" if CONTROL else "8s"])
    time.sleep(3)
    w.background([HUSHDEX, *publish_argv(index, "other", "--serve", "--context", "other", cid_of("other"))])  # silence counts only while another answers
    reach = ["--listen", "127.0.0.1:%d" % (PORT + 30)]
    provider = provider_of(run_publish(index, "chain", "--context", "site", "--addr", ADDR, *content, *reach))
    require(until(lambda: count_absent(index, content) == 5, 40, 1), "the provider was not hidden")
    require(CONTROL or until(lambda: not first_worker_json(index, "/sync/status/" + provider), 40), "the provider was not deleted")

    serve = w.background([HUSHDEX, *publish_argv(index, "chain", "--serve", *reach)], "serve.log")
    back = until(lambda: count_absent(index, content) == 0, 20, 1)
    print(open(w.path("serve.log")).read())
    state = "still runs" if serve.poll() is None else "exited %d" % serve.returncode
    return not back, "--serve %s; its content is %s" % (state, "found" if back else "absent")


main(scenario)
