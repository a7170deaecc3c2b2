#!/usr/bin/env python3
"""Under `skip-missing`, uploads are skipped for good while a publisher's server answers 404 to everything for a few seconds, if a cache is in front of it.

Trigger: nginx keeps blocks, which never change, and the head for a minute. It heeds queries. Just after the worker has walked three advertisements,
the server behind it answers 404 to every request for 10 s, as in a deployment. CONTROL=1: nginx keeps nothing.
Promise (I17, P12): a block is skipped only "while the publisher serves other blocks", and a worker defeats stale caches.
Cause: round.servesBlocks (ingest/chain/failure.go) asks for the advertisement that it has just fetched, without ?fresh=, so the cache answers. So it does for the expected head.
"""

from rig import *

NGINX = """daemon off; master_process off; user root; pid {tmp}/nginx.pid; error_log stderr; events {{}}
http {{ access_log off; client_body_temp_path {tmp}/body; proxy_temp_path {tmp}/proxy; proxy_cache_path {tmp}/cache keys_zone=ads:1m;
  server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://127.0.0.1:{origin}; proxy_cache {zone}; proxy_cache_valid 200 1m; }} }} }}
"""


def test() -> tuple[bool, str]:
    c, chain, began = Cluster().up(), Chain(), []
    server = c.serve(chain)
    with open(c.root + "/nginx.conf", "w") as f:
        f.write(NGINX.format(tmp=c.root, port=PORT + 60, origin=server.port, zone="off" if CONTROL else "ads"))
    c.children.append(spawn(["nginx", "-c", f.name], c.root + "/nginx.log"))
    server.port = PORT + 60
    chain.ad(b"first", hashes("first", 5))
    wait("nginx", lambda: request("http://127.0.0.1:%d/ipni/v1/ad/head" % server.port)[0] == 200, 10, 0.05)
    c.admin("provider", "skip-missing", chain.id)
    uploads = [hashes("upload%d" % i, 5) for i in range(3)]
    ads = [chain.ad(b"upload%d" % i, upload) for i, upload in enumerate(uploads)]
    for name in os.listdir(c.root + "/cache"):  # as when the old head has expired
        os.remove(c.root + "/cache/" + name)

    def misrouted(name: str, handler: QuietHandler) -> bool:
        if not began and name in map(str, chain.entries_of.values()):
            began.append(time.time())
        return bool(began) and time.time() < began[0] + 10 and handler.answer(404)

    server.hook = misrouted
    c.announce(server)
    wait("a verdict", lambda: c.state(ads[-1]) in ("acknowledged", "skipped"), 60, 0.05)
    time.sleep(15)
    found = c.found(sum(uploads, []), chain.id)
    return found < 15, "the advertisements are %s, and %d of 15 hashes are listed" % ([c.state(ad) for ad in ads], found)


main(test)
