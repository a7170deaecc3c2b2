#!/usr/bin/env python3
# Shows that the TypeScript client fails every one of 24 lookups of popular content that are made at once, although the index answers
# all within a second and each takes under a second to open. The openings take turns, outside the limiter, so all reach their timeout
# together. 50 providers have each hash in 60 contexts, which is a default answer. No fault. CONTROL=1 makes the lookups one by one.
# Needs node 20 and, unless SRC/js/node_modules exists, npm.
from clients import *

SCRIPT = """
import { Hushdex } from './dist/index.js'
const [url, how, ...cids] = process.argv.slice(2), index = new Hushdex({ index: url }), results = []
for (const cid of cids) {
  results.push(index.find(cid).then((r) => r.length, (e) => e.message))
  if (how === 'in turn') await results.at(-1)
}
console.log(JSON.stringify(await Promise.all(results)))
"""


def test():
    w = Workspace()
    js = js_client(w)
    open(js + "/ask.mjs", "w").write(SCRIPT)
    c, hot, heads = ready_index(w, "cluster", PORT, "--nodes", "3"), [mh(b"hot %d" % i) for i in range(24)], []
    for p in range(50):
        chain = Chain()
        server = Server(chain, PORT + 100 + p)
        for i in range(60):
            chain.ad(b"%059d" % i, hot + hashes("%d/%d" % (p, i), 20), metadata=b"\xa0\x12\x64" + b"x" * 100, addrs=["/dns4/p%d.example/tcp/443/https" % p])
        body = json.dumps({"Cid": {"/": str(chain.head)}, "Addrs": [b64(server.multiaddr())]}).encode()
        request(c.ingest_urls[0] + "/announce", body, "PUT", {"Content-Type": "application/json"})
        heads.append(chain.head)
    for head in heads:
        wait("the acknowledgement", lambda: b'"acknowledged"' in request(c.ingest_urls[0] + "/sync/status/ad/%s" % head)[1])
    began, how = time.time(), "in turn" if CONTROL else "at once"
    results = json.loads(subprocess.run(["node", js + "/ask.mjs", c.find_urls[0], how, *map(raw_cid, hot)], capture_output=True, check=True).stdout)
    print(set(results), "after %.1f s" % (time.time() - began))
    return 3000 not in results, "of 24 lookups %s, %d succeeded" % (how, results.count(3000))


main(test)
