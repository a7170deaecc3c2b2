#!/usr/bin/env python3
# Shows that a node, spare or front which is cut off from a private index goes on giving its records and layout to a revoked key, and that
# it calls a new key unknown. With FIRST=1 the index becomes private only after the cut, so the layout may stay public. CONTROL=1 cuts nothing. Needs root.
from rig import *

private_namespaces()
FIRST = os.environ.get("FIRST") == "1"
REQUESTS = {"lookup": b"\x01\x01\x20" + bytes(4), "records": b"\x01\x00\x00\x80\x80\x40", "provider-records": b"\x01\x80\x80\x40", "layout": None}


def ask(server, path, token):
    return request(server.url + "/hushdex/v1/" + path, REQUESTS[path], headers={"Authorization": "Bearer " + token} if token else {})[0]


def add(c, name):
    return next(word for word in c.admin("reader", "add", name).text.split() if word.startswith("hdxr_"))


def test():
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    spare, front = c.add("node", ["--cache-mib", "64"], name="spare").start(), c.add("front", name="front")
    front.cache = None
    front.start()
    c.publish_cids("site", cids("a", 100))
    servers = [c.nodes[0], spare, front]
    old = "" if FIRST else add(c, "old")
    if not FIRST:
        c.admin("reader", "keyless", "refuse")
    wait("every path to answer", lambda: all(ask(s, path, old) == 200 for s in servers for path in REQUESTS))
    for server in [] if CONTROL else servers:
        for other in c.procs:
            c.cut(server, other)
    c.admin("reader", *(["keyless", "refuse"] if FIRST else ["revoke", "old"]))
    wrong = ["%s gives its %s" % (s.name, path) for s in servers for path in REQUESTS if ask(s, path, old) == 200 and not (FIRST and path == "layout")]
    new = add(c, "new")
    wrong += [s.name + " calls the new key unknown" for s in servers if ask(s, "lookup", new) == 401]
    c.heal()
    wait("the new key to work everywhere", lambda: all(ask(s, path, new) == 200 for s in servers for path in REQUESTS))
    return wrong, "; ".join(wrong) or "no server answered by an old list"


main(test)
