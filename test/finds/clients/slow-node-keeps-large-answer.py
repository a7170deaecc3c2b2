#!/usr/bin/env python3
# Shows that one of three nodes with a slow link to readers (500 kbit/s) fails lookups of popular content, although the other two
# answer in milliseconds. Once a large answer has begun to trickle in, neither client asks elsewhere, and the Go client leaves a
# copy from a fast node unread, until the timeout. Here 50 providers have each of six hashes in 60 contexts (answers of 800 kB).
# CONTROL=1 leaves the link alone. KBIT sets its speed. CLIENT_BIN names other programs for `find`; JS=0 leaves out TypeScript.
# Needs root, unshare, tc, nft, node 20 and, unless SRC/js/node_modules exists, npm.
import os
from clients import *

SCRIPT = """
import { Hushdex } from './dist/index.js'
const [urls, cid] = process.argv.slice(2)
console.log(await new Hushdex({ index: urls.split(',') }).find(cid).then((r) => r.length, (e) => e.message))
process.exit(0)
"""


def sh(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def test():
    w = Workspace()
    js = os.environ.get("JS") != "0" and js_client(w)
    if js:
        open(js + "/ask.mjs", "w").write(SCRIPT)
    names = [n for replica in range(3) for n in [n for n in map("hot {}".format, range(99)) if slot(n) // 64 % 3 == replica][:2]]
    c, hot, heads = ready_index(w, "cluster", PORT, "--nodes", "3"), [mh(n.encode()) for n in names], []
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
    if not CONTROL:
        sh(
            "ip link set lo mtu 1500 gso_max_size 1500 && tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:2 htb rate 1gbit quantum 1500"
        )
        sh(
            "nft 'table inet slow { chain out { type filter hook output priority 0; tcp sport %s meta priority set \"1:2\"; }; }'"
            % c.find_urls[0].split(":")[2]
        )
        sh("tc qdisc replace dev lo parent 1:2 handle 2: tbf rate %skbit burst 8k latency 100ms" % os.environ.get("KBIT", "500"))
    urls, program = ",".join(c.find_urls), os.path.join(os.environ.get("CLIENT_BIN", os.path.dirname(HUSHDEX)), "hushdex")

    def go(h):
        line = json.loads(subprocess.run([program, "find", "--json", "--index", urls, raw_cid(h)], capture_output=True, text=True).stdout)
        return line.get("error") or str(len(line["records"]))

    failed = {"Go": 0, "TypeScript": 0}
    for name, ask in [("Go", go)] + [("TypeScript", lambda h: sh("node %s/ask.mjs %s %s" % (js, urls, raw_cid(h))).strip())] * bool(js):
        for h in hot * 2:
            time.sleep(0.5)
            began, got = time.time(), ask(h)
            print("%s: %s, after %.1f s" % (name, got, time.time() - began))
            failed[name] += got != "3000"
    return any(
        failed.values()
    ), "with two of three nodes fast, of 12 lookups %(Go)d failed in the Go client and %(TypeScript)d in the TypeScript client" % failed


private_namespaces()
main(test)
