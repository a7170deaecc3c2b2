#!/usr/bin/env python3
"""Lookups time out at a frozen relay, beside a sound one, if the index's answers take 0.9 s.

CONTROL=1 leaves the answers quick. Needs node 20."""

from concurrent.futures import ThreadPoolExecutor

from clients import *
from readers import Balancer, app, gateway


def test() -> tuple[bool, str]:
    w = Workspace()
    js, cid = js_client(w), cid_of("content")
    c = ready_index(w, "cluster", PORT, "--nodes", "3")
    publish_as(c, "alice", "site", [cid])
    pin, way = re.search(r"hdx1\.[\w.-]+", c.admin("status", check=False).stdout)[0], Balancer(PORT + 80, c.find_urls[0])
    relays = [start_proxy(w, "relay", PORT + 81 + i, "--index", way.url) for i in range(2)]
    frozen = w.children[-1]
    go = gateway(w, PORT + 85, "--relay", relays[0], "--relay", relays[1], "--pin", pin)
    ts = app(w, js, {"relay": relays, "pin": pin, "apartMs": 100})
    for _ in range(20):
        wait("answers", lambda: go(cid) == ts(cid) == "found")
    way.delay = 0 if CONTROL else 0.44
    frozen.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(41) as pool:
        by_app = pool.submit(ts, " ".join([cid] * 40))
        by_gateway = list(pool.map(lambda i: time.sleep(i / 10) or go(cid), range(40)))
    failed = 40 - by_gateway.count("found"), 40 - by_app.result().count("found")
    return any(failed), "of 40 lookups each, a gateway failed %d and an app %d" % failed


main(test)
