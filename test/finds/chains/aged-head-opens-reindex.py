#!/usr/bin/env python3
"""A reindex opens at a cache's old head, although the cache says with `Age` that it has answered `?fresh=` from its store.

Trigger: a static publisher is behind a CDN that ignores queries, allows only GET, and sends `Age`. The provider removes and adds after the backup,
and the cache then has the backup's head. Every folder of the cluster is lost. CONTROL=1: the cache heeds queries.
Promise (O15, B2, B4, P12).
Cause: checkAge (ingest/fetch/cache.go) notes the cache with ErrRefused, and doubtHead (ingest/chain/head.go) heeds only ErrUnreachable.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, removed, added = Cluster().up(), Chain(), hashes("removed", 5), hashes("added", 5)
    server, ages = c.serve(chain), []
    origin, stored, passing = "http://127.0.0.1:%d" % server.port, {}, threading.Event()

    class Cache(QuietHandler):
        def do_POST(self) -> None:
            self.reply(403)

        def do_GET(self) -> bool:
            key = self.path if CONTROL else self.path.split("?")[0]
            if key in stored and not passing.is_set():
                body, age = stored[key][0], int(time.time() - stored[key][1])
                ages.extend([age] * ("head?fresh=" in self.path))
                return self.reply(200, body, {"Age": age})
            code, body = request(origin + self.path)
            if code == 200 and not passing.is_set():
                stored[key] = body, time.time()
            return self.reply(code, body)

    server.port = PORT + 60
    QuietServer(server.port, Cache).start()
    chain.ad(b"removed", removed)
    c.publish(server)
    c.back_up()
    passing.set()  # as when a CDN sends the requests to another of its caches
    chain.ad(b"removed", remove=True)
    chain.ad(b"added", added)
    c.publish(server)
    passing.clear()
    time.sleep(10)
    ages.clear()
    c.restore_backup()

    def opens() -> bool:
        return c.admin("catalog", "open", check=False).returncode == 0

    if not until(opens, 40, 1):
        say("the index stays closed:", c.chain_status(chain).get("Reason"))
        stored.clear()
        if CONTROL or not until(opens, 70, 1):
            return True, "the index stays closed, although the cache has no old head"
    got, status = (c.found(removed, chain.id), c.found(added, chain.id)), c.chain_status(chain)
    seen = "the index is open; %d of 5 removed hashes are listed, and %d of 5 added ones; ?fresh= was answered with Age %s; the chain is %s %r"
    return got != (0, 5), seen % (*got, ages, status["State"], status.get("Reason", ""))


main(test)
