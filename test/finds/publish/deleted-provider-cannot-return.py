#!/usr/bin/env python3
"""Shows that a provider that --delete-after has deleted cannot come back with `hushdex publish` (I12, I22, I27).

ingestion.md: "--delete-after deletes it and stops polling. An announce ingests it again." A provider's machine is off for longer than that.
When it is back, its `publish --serve` takes the same index, at the same URL, for another one, announces nothing and exits 2. So does every other run.
CONTROL=1 brings the machine back while the provider is only hidden.
"""

import os
import signal
import time
import hx


def scenario(w):
    index, content = w.up(), hx.cids("site", 5)
    workers = [p for p in index.info["processes"] if p["role"] == "ingest"]
    for worker in workers:
        os.kill(worker["pid"], signal.SIGKILL)
    time.sleep(0.5)
    for worker in workers:
        w.start(worker["argv"] + ["--poll", "1s", "--hide-after", "4s", "--delete-after", "10m" if hx.CONTROL else "8s"])
    time.sleep(3)
    w.start([hx.HUSHDEX, *index.publish_argv("other", "--serve", "--context", "other", hx.cid("other"))])  # silence counts only while another answers
    reach = ["--listen", "127.0.0.1:%d" % (hx.PORT + 30)]
    provider = hx.provider_of(index.must_publish("chain", "--context", "site", "--addr", hx.ADDR, *content, *reach))
    hx.need(hx.until(lambda: index.absent(content) == 5, 40, 1), "the provider was not hidden")
    hx.need(hx.CONTROL or hx.until(lambda: not index.get("/sync/status/" + provider), 40), "the provider was not deleted")

    serve = w.start([hx.HUSHDEX, *index.publish_argv("chain", "--serve", *reach)], "serve.log")
    back = hx.until(lambda: index.absent(content) == 0, 20, 1)
    print(open(w.path("serve.log")).read())
    state = "still runs" if serve.poll() is None else "exited %d" % serve.returncode
    return not back, "--serve %s; its content is %s" % (state, "found" if back else "absent")


hx.main(scenario)
