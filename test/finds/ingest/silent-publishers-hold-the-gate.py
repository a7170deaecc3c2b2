#!/usr/bin/env python3
"""Publishers that hang keep a healthy, busy chain waiting.

2,000 publishers announce, and their servers take connections and never answer. Their rounds fill the places that a worker has for busy
chains, and P, which announces four advertisements a second, waits behind them all.
MODE=repeat: they go on announcing. CONTROL=1: there are none."""

import resource
import socket

from rig import *

SILENT, LONGEST = 2000, 5


def test():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    c, p = Cluster().up(), Chain()
    for name in c.named("ingest")[1:]:
        c[name].kill()
    s = c.serve(p)
    p.ad(b"first", hashes("first", 1))
    c.publish(s)
    mute, done = socket.create_server(("127.0.0.1", PORT + 100), backlog=4096), threading.Event()
    silent = [json_announce(p.put({"n": n}), with_peer(http_addr(PORT + 100), Key())) for n in range(0 if CONTROL else SILENT)]

    def announce_silent():
        while True:
            for announce in silent:
                c.ask_worker("/announce", *announce)
                time.sleep(0.002)
            if os.environ.get("MODE") != "repeat" or done.wait(0.1):
                return

    threading.Thread(target=announce_silent, daemon=True).start()
    waiting, longest, end = [], 0.0, time.time() + 45
    while time.time() < end:
        waiting.append((p.ad(b"%f" % time.time(), hashes(str(time.time()), 1)), time.time()))
        c.announce(s)
        time.sleep(0.25)
        while waiting and c.state(waiting[0][0]) == "acknowledged":
            waiting.pop(0)
        longest = max(longest, time.time() - waiting[0][1] if waiting else 0)
    done.set()
    mute.close()
    return longest > LONGEST, "P's advertisements waited for up to %.1f s" % longest


main(test)
