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
import hx


def scenario(w):
    index = w.up()
    old = hx.cids("site", 2000)
    new = old + hx.cids("more", 600000)
    reach = ["--listen", "127.0.0.1:%d" % (hx.PORT + 30)]
    provider = hx.provider_of(index.must_publish("chain", "--context", "site", "--addr", hx.ADDR, "--file", w.write("old", old), *reach))
    shutil.copytree(w.path("chain"), w.path("backup"))

    run = w.start([hx.HUSHDEX, *index.publish_argv("chain", "--context", "site", "--replace", "--file", w.write("new", new), *reach)])

    def contexts():
        return index.get("/providers/%s/contexts" % provider).get("Contexts") or []

    hx.need(hx.until(lambda: len(contexts()) == 2, 60, 0.005), "the temporary context never showed")
    run.kill()
    run.wait()
    time.sleep(float(os.environ.get("DOWN", "10")))
    hx.need(max(c["Hashes"] for c in contexts()) < len(new), "the kill came too late")
    hx.need(index.absent(old) == 0, "content was missing before the restore")

    if not hx.CONTROL:
        shutil.rmtree(w.path("chain"))
        shutil.copytree(w.path("backup"), w.path("chain"))
    w.start([hx.HUSHDEX, *index.publish_argv("chain", "--serve", *reach)], "serve.log")
    hx.need(hx.until(lambda: "Acknowledged" in open(w.path("serve.log")).read(), 60), "--serve was not acknowledged")
    began = time.time()
    if hx.until(lambda: index.absent(old), 25, 0.5):
        print("content is gone %.1f s after --serve printed Acknowledged" % (time.time() - began))
        time.sleep(float(os.environ.get("WATCH", "20")))
    print(open(w.path("serve.log")).read() + index.publish("chain", "--list").stdout)
    print("chain:", {k: v for k, v in index.get("/sync/status/" + provider).items() if k in ("State", "Reason", "Lag")})
    lost = index.absent(old)
    return lost > 0, "%d of %d acknowledged hashes, which no run withdrew, are absent" % (lost, len(old))


hx.main(scenario)
