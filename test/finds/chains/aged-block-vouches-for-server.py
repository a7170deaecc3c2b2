#!/usr/bin/env python3
"""Under `skip-missing`, uploads are skipped for good while a server answers 404 to everything, although its cache says with `Age` that it answered `?fresh=` from its store.

Trigger: a CDN that ignores queries and sends `Age`, as in chains/aged-head-opens-reindex. The server behind it answers 404 to everything for 10 s.
CONTROL=1: the cache heeds queries.
Promise (I17; ingestion.md): only "while the same address serves other blocks past caches".
Cause: Client.Serves (ingest/fetch/cache.go) does not call checkAge.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, began, stored, ages = Cluster().up(), Chain(), [], {}, []
    server = c.serve(chain)
    origin = "http://127.0.0.1:%d" % server.port

    class Cache(QuietHandler):
        def do_GET(self) -> bool:
            key = self.path if CONTROL else self.path.split("?")[0]
            if key in stored:
                body, age = stored[key][0], int(time.time() - stored[key][1])
                ages.extend([age] * ("?fresh=" in self.path and "/head" not in self.path))
                return self.reply(200, body, {"Age": age})
            code, body = request(origin + self.path)
            if code == 200:
                stored[key] = body, time.time()
            return self.reply(code, body)

    server.port = PORT + 60
    QuietServer(server.port, Cache).start()
    chain.ad(b"first", hashes("first", 5))
    c.publish(server)
    c.admin("provider", "skip-missing", chain.id)
    uploads = [hashes("upload%d" % i, 5) for i in range(3)]
    ads = [chain.ad(b"upload%d" % i, upload) for i, upload in enumerate(uploads)]

    def misrouted(name: str, handler: QuietHandler) -> bool:
        if not began and name in map(str, chain.entries_of.values()):
            began.append(time.time())
        return bool(began) and time.time() < began[0] + 10 and handler.answer(404)

    server.hook = misrouted
    stored.clear()
    c.announce(server)
    wait("a verdict", lambda: c.state(ads[-1]) in ("acknowledged", "skipped"), 60, 0.05)
    time.sleep(12)
    found = c.found(sum(uploads, []), chain.id)
    return found < 15, "the advertisements are %s, and %d of 15 hashes are listed; ?fresh= for blocks got Age %s" % ([c.state(ad) for ad in ads], found, ages)


main(test)
