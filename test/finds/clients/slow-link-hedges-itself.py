#!/usr/bin/env python3
# Shows that on a slow link both clients take an answer that is arriving for silence, ask for it again up to four times, and
# so crowd it out: a default lookup that needs half of the timeout fails every time with "no answer in time". No fault is needed.
# Here 50 providers have one hash in 60 contexts each (an answer of 800 kB). The link from the find URLs has 3 Mbit/s for the Go
# client, where one plain POST takes 2.2 s, and 2 Mbit/s for the TypeScript client (3.3 s). CONTROL=1 sends the same lookups over the
# same links through a relay, where the answer is larger (padded) but the clients do not hedge while it arrives.
# Needs root, unshare, tc, nft, node 20 and, unless SRC/js/node_modules exists, npm.

from clients import *

SCRIPT = """
import { Hushdex } from './dist/index.js'
const [option, url, cid] = process.argv.slice(2)
console.log(await new Hushdex({ [option]: url }).find(cid).then((r) => r.length, (e) => e.message))
"""


def sh(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def test():
    w = Workspace()
    js = js_client(w)
    open(js + "/ask.mjs", "w").write(SCRIPT)
    c, hot, heads = ready_index(w, "cluster", PORT), mh(b"hot"), []
    for p in range(50):
        chain = Chain()
        server = Server(chain, PORT + 100 + p)
        for i in range(60):
            chain.ad(b"%059d" % i, [hot] + hashes("%d/%d" % (p, i), 20), metadata=b"\xa0\x12\x64" + b"x" * 100, addrs=["/dns4/p%d.example/tcp/443/https" % p])
        body = json.dumps({"Cid": {"/": str(chain.head)}, "Addrs": [b64(server.multiaddr())]}).encode()
        request(c.ingest_urls[0] + "/announce", body, "PUT", {"Content-Type": "application/json"})
        heads.append(chain.head)
    for head in heads:
        wait("the acknowledgement", lambda: b'"acknowledged"' in request(c.ingest_urls[0] + "/sync/status/ad/%s" % head)[1])
    option, url = ("relay", start_proxy(w, "relay", PORT + 80, "--index", c.find_urls[0])) if CONTROL else ("index", c.find_urls[0])
    slow = [url] if CONTROL else c.find_urls
    sh(
        "ip link set lo mtu 1500 gso_max_size 1500 && tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:2 htb rate 1gbit quantum 1500"
    )
    sh(
        "nft 'table inet slow { chain out { type filter hook output priority 0; tcp sport { %s } meta priority set \"1:2\"; }; }'"
        % ",".join(u.split(":")[2] for u in slow)
    )

    def measured(name, ask):
        sent = lambda: int(re.search(r"tbf.*\n Sent (\d+)", sh("tc -s qdisc show dev lo"))[1])
        time.sleep(1)
        before, began = sent(), time.time()
        got = ask()
        print("%s: %s, after %.1f s and %d kB on the link" % (name, got, time.time() - began, (sent() - before) / 1000))
        return got

    def go():
        line = json.loads(w.run("find", "--json", "--" + option, url, raw_cid(hot), check=False).stdout)
        return line.get("error") or str(len(line["records"]))

    key, failed = slot("hot").to_bytes(2, "big"), {}
    for name, kbit, ask in ("Go", 3000, go), ("TypeScript", 2000, lambda: sh("node %s/ask.mjs %s %s %s" % (js, option, url, raw_cid(hot))).strip()):
        sh("tc qdisc replace dev lo parent 1:2 handle 2: tbf rate %dkbit burst 8k latency 100ms" % kbit)
        if not CONTROL:
            measured(
                "one plain POST at %d kbit/s" % kbit,
                lambda: "%d bytes" % len(request(url + "/hushdex/v1/lookup", timeout=30, data=b"\1\1\x0c" + bytes([key[0], key[1] & 0xF0]))[1]),
            )
        failed[name] = sum(measured(name, ask) != "3000" for _ in range(5))
    return any(
        n > 1 for n in failed.values()
    ), "of 5 lookups that the link has room for, %(Go)d failed in the Go client and %(TypeScript)d in the TypeScript client" % failed


private_namespaces()
main(test)
