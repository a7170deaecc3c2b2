#!/usr/bin/env python3
"""Readers that have the index's name fail lookups because some of their URLs lead to another index, although one leads to their own.

Promise (docs/client.md): such a reader needs any one URL, and one that leads to another index counts as down.
One balancer is mended without ending its connections. Each reader makes 40 lookups.
CONTROL=1: the other URLs lead to the same index. Needs node 20."""

import collections

from clients import *
from readers import Balancer, app, gateway


def test() -> tuple[bool, str]:
    w = Workspace()
    cid, js = cid_of("a"), js_client(w)
    right, other = ready_index(w, "right", PORT, "--nodes", "3"), ready_index(w, "other", PORT + 100, "--nodes", "3")
    publish_as(right, "alice", "site", [cid])
    publish_as(other, "bob", "site", [cid_of("b")])
    status = json.loads(right.admin("status", "--json", check=False).stdout)
    name, wrong = status["name"], (right if CONTROL else other).find_urls
    urls, mixed = ",".join([right.find_urls[0], *wrong]), [wrong[0], right.find_urls[0]]
    relay = start_proxy(w, "relay", PORT + 80, "--index", urls, "--expect", name)
    many = [right.find_urls[0]] + [Balancer(PORT + 91 + n, wrong[0]).url for n in range(7)]
    readers = {
        "gateway": gateway(w, PORT + 82, "--index", urls, "--expect", name),
        "gateway, balancer": gateway(w, PORT + 83, "--index", Balancer(PORT + 88, *mixed).url, "--expect", name),
        "gateway, relay": gateway(w, PORT + 84, "--relay", relay, "--pin", status["named_pin"]),
        "app, relay": app(w, js, {"relay": relay, "pin": status["named_pin"]}),
        "app, balancer": app(w, js, {"index": Balancer(PORT + 89, *mixed).url, "expect": name}),
        "new apps, eight URLs": lambda cid: app(w, js, {"index": many, "expect": name})(cid),
    }
    mended = Balancer(PORT + 87, wrong[0])
    readers = {"app, mended balancer": app(w, js, {"index": mended.url, "expect": name})} | readers  # first, before its connections are idle
    for _ in range(5):
        readers["app, mended balancer"](cid)
    mended.give_new_connections_to(right.find_urls[0])
    seen = {way: collections.Counter(time.sleep(0.1) or ask(cid) for _ in range(40)) for way, ask in readers.items()}
    failing = {way: dict(got) for way, got in seen.items() if set(got) != {"found"}}
    return bool(failing), "readers that did not always find it: %s" % failing


main(test)
