#!/usr/bin/env python3
"""`provider import` says "Ready for readers: all providers have caught up" though it never got a listed LastAdvertisement.

A publisher serves a head that is older than what the other indexer has (a stale cache or replica). The advertisement that it holds
back removes context "gone" and another adds "new". The import notices that only if the missing advertisement happens to be the one
last announced. Here the publisher has eight providers, so it seldom is. HOW=announce has one provider, whose lagging
server announces the head that it has. CONTROL=1 serves the newest head."""

from rig import *


def test():
    c = Cluster().plan(worker_flags=[]).start().await_healthy()
    announces, seen = os.environ.get("HOW") == "announce", []
    for attempt in range(3):  # the import gives its orders in a random order
        q = Publisher(c, "q %d" % attempt)
        keys = [Key("p %d %d" % (attempt, i)) for i in range(1 if announces else 8)]
        last = {k.id: q.add("gone", hashes("gone" + k.id, 100), provider=k) for k in keys}
        p, stale = keys[0], q.head
        q.add("gone", remove=True, provider=p)
        last[p.id] = q.add("new", hashes("new" + p.id, 100), provider=p)
        if not CONTROL:
            q.head = stale
        infos = [{"AddrInfo": {"ID": i}, "Publisher": {"ID": q.id, "Addrs": [q.multiaddr()]}, "LastAdvertisement": {"/": ad}} for i, ad in last.items()]
        served = {"/providers/" + i["AddrInfo"]["ID"]: i for i in infos} | {"/providers": infos}
        indexer = Publisher(c, "the other indexer")
        indexer.answer = lambda path: (200, json.dumps(served[path]).encode())
        command = c.spawn("provider", "import", "http://127.0.0.1:%d" % indexer.port, "--earlier", "none", "--stuck-after", "5s")
        if announces:
            time.sleep(2)
            q.announce()
        output = command.communicate(timeout=60)[0]
        say("exit", command.returncode, " | ".join(l for l in output.splitlines() if not l.startswith(("Allowing", "The last"))))
        new, gone = c.count(hashes("new" + p.id, 100), p), c.count(hashes("gone" + p.id, 100), p)
        seen.append("exit %d, the listed advertisement is %s, added: %s, removed: %s" % (command.returncode, c.state(last[p.id]), new, gone))
        if "Ready for readers: all" in output and "absent" in new:
            return True, "Ready for readers; " + seen[-1]
    return False, "; ".join(seen)


main(test)
