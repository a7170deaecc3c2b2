#!/usr/bin/env python3
"""Shows that a provider loses a whole acknowledged context by restoring its folder after a crash in `publish --replace`.

A context is published and the folder backed up. A --replace that keeps all of it is killed while the index
reads its entries. Lookups are still right. The folder is restored and `publish --serve` started, which
prints "Acknowledged". Seconds later every hash of the context is "nobody has it", and stays so.
The index goes on with advertisements that the signed head no longer leads to: it gives up the temporary
context, applies the removal, and waits for ever for the addition's entries.
CONTROL=1 keeps the folder as the crash left it.
"""

import os
import shutil
import time
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index = start_index(w)
    old = cids("site", 2000, "-")
    new = old + cids("more", 600000, "-")
    reach = ["--listen", "127.0.0.1:%d" % (PORT + 30)]
    provider = provider_of(run_publish(index, "chain", "--context", "site", "--addr", ADDR, "--file", w.write("old", old), *reach))
    shutil.copytree(w.path("chain"), w.path("backup"))

    run = w.background([HUSHDEX, *publish_argv(index, "chain", "--context", "site", "--replace", "--file", w.write("new", new), *reach)])

    def contexts():
        return first_worker_json(index, "/providers/%s/contexts" % provider).get("Contexts") or []

    require(until(lambda: len(contexts()) == 2, 60, 0.005), "the temporary context never showed")
    run.kill()
    run.wait()
    time.sleep(float(os.environ.get("DOWN", "10")))
    require(max(c["Hashes"] for c in contexts()) < len(new), "the kill came too late")
    require(count_absent(index, old) == 0, "content was missing before the restore")

    if not CONTROL:
        shutil.rmtree(w.path("chain"))
        shutil.copytree(w.path("backup"), w.path("chain"))
    w.background([HUSHDEX, *publish_argv(index, "chain", "--serve", *reach)], "serve.log")
    require(until(lambda: "Acknowledged" in open(w.path("serve.log")).read(), 60), "--serve was not acknowledged")
    began = time.time()
    if until(lambda: count_absent(index, old), 25, 0.5):
        print("content is gone %.1f s after --serve printed Acknowledged" % (time.time() - began))
        time.sleep(float(os.environ.get("WATCH", "20")))
    print(open(w.path("serve.log")).read() + run_publish(index, "chain", "--list", check=False).stdout)
    print("chain:", {k: v for k, v in first_worker_json(index, "/sync/status/" + provider).items() if k in ("State", "Reason", "Lag")})
    lost = count_absent(index, old)
    return lost > 0, "%d of %d acknowledged hashes, which no run withdrew, are absent" % (lost, len(old))


main(scenario)
