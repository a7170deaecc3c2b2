#!/usr/bin/env python3
"""Shows that `publish` never succeeds on a folder of many advertisements, when the index is far away (I22).

It asks for the status of every live advertisement, one at a time, and keeps nothing of that when --timeout passes. A run without --context
always does so, and on a folder of release 202b94c every run does. Here the round trip takes 150 ms, the folder has 200 advertisements, and
--timeout is 20s. With FULL=1 it has 4,200, and --timeout is the default. All of them were acknowledged long before.
With OLD_BIN_202B94C that release makes the folder, and a --replace is tried too. CONTROL=1 has no delay.
"""

import os
import socket
import subprocess
import threading
import time
from kit import *

FULL, EARLIER = os.environ.get("FULL") == "1", os.environ.get("OLD_BIN_202B94C")


def far_away(port, target, delay):
    def pump(source, sink, wait):
        try:
            while data := source.recv(65536):
                time.sleep(wait())
                sink.sendall(data)
        except OSError:
            pass
        sink.close()

    def accept(server):
        while True:
            near, far = server.accept()[0], socket.create_connection(("127.0.0.1", int(target.rsplit(":", 1)[1])))
            for args in ((near, far, lambda: delay[0]), (far, near, lambda: 0)):
                threading.Thread(target=pump, args=args, daemon=True).start()

    threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()
    return "http://127.0.0.1:%d" % port


def scenario():
    w = Workspace(patience=PATIENCE)
    index, delay, count = start_index(w), [0], 4200 if FULL else 200
    index.ingest_urls[0] = far_away(PORT + 31, index.ingest_urls[0], delay)
    reach = ["--listen", "127.0.0.1:%d" % (PORT + 30)]
    program = os.path.join(EARLIER, "hushdex") if EARLIER else HUSHDEX
    for i, content in enumerate(cids("old", count, "-"), 1):
        wait = "60s" if i % 50 == 0 else "1ms"  # which is faster
        r = subprocess.run(
            [program, *publish_argv(index, "chain", "--context", "site", "--addr", ADDR, content, *reach, "--timeout", wait)], capture_output=True
        )
    require(r.returncode == 0, r.stderr)

    delay[0], failed = 0 if CONTROL else 0.15, []
    runs = {"--replace": ["--context", "new", "--replace", cid_of("new")]} if EARLIER else {}
    for name, args in {**runs, "a run without --context": [], "its rerun": []}.items():
        began = time.time()
        r = w.run(*publish_argv(index, "chain", *args, *reach, *([] if FULL else ["--timeout", "20s"])), timeout=700, check=False)
        print("%s exits %d after %.0f s: %s" % (name, r.returncode, time.time() - began, r.stderr[-140:]))
        if r.returncode:
            failed.append(name)
            if FULL:
                break
    return bool(failed), "the index is healthy, and these failed: " + ", ".join(failed) if failed else "every run succeeded"


main(scenario)
