#!/usr/bin/env python3
"""A relay of release 949f21bb fails some of a newer gateway's lookups after it has been silent for 1.5 s.

CONTROL=1 uses today's relay."""

import threading
from concurrent.futures import ThreadPoolExecutor

from clients import *
from readers import gateway


def test() -> tuple[bool, str]:
    w = Workspace()
    c, cid, url = ready_index(w, "cluster", PORT, "--nodes", "3"), cid_of("content"), "http://127.0.0.1:%d" % (PORT + 80)
    publish_as(c, "alice", "site", [cid])
    program = HUSHDEX if CONTROL else os.path.join(os.environ["OLD_BIN_949F21B"], "hushdex")
    relay = w.background([program, "relay", "--listen", url[len("http://") :], "--index", c.find_urls[0]], "relay.log")
    pin, failed = re.search(r"hdx1\.[\w.-]+", c.admin("status", check=False).stdout)[0], 0
    for turn in range(4):  # since a gateway learns from the first silence
        ask = gateway(w, PORT + 81 + turn, "--relay", url, "--pin", pin)
        for _ in range(5):
            wait("an answer", lambda: ask(cid) == "found")
        relay.send_signal(signal.SIGSTOP)
        threading.Timer(1.5, relay.send_signal, [signal.SIGCONT]).start()
        with ThreadPoolExecutor(100) as pool:
            failed += sum(got != "found" for got in pool.map(ask, [cid] * 100))
    return failed > 0, "%d of 400 lookups failed" % failed


main(test)
