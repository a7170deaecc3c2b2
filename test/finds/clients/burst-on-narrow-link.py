#!/usr/bin/env python3
"""Twenty lookups at once, with default options, time out on a narrow link that carries each of them easily by itself.

It tries `hushdex find`, a gateway that has opened its streams, the TypeScript client in Node, and Helia in Chromium, directly and through
a relay with TLS. `phone` is Helia with React Native's fetch.
KBIT is the link's rate each way, QUEUE its queue in ms, and ONLY a part of the names of the cases to run.
CONTROL=1 gives the link 100 Mbit/s. Needs root, unshare, tc, nft, openssl, node 20 and chromium."""

import http.server
import queue
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from clients import *

KBIT, QUEUE = 100_000 if CONTROL else int(os.environ.get("KBIT", "400")), int(os.environ.get("QUEUE", "1000"))
BLOCKS = {cid_of("block %d" % i): b"block %d" % i for i in range(20)}

NODE = """
import { Hushdex } from './dist/index.js'
const [options, ...cids] = process.argv.slice(2)
const index = new Hushdex(JSON.parse(options))
console.log((await Promise.all(cids.map((cid) => index.find(cid).catch(() => [])))).filter((found) => found.length === 1).length)
"""
PAGE = """
import { trustlessGatewayBlockBroker } from '@helia/trustless-gateway-client'
import { createVerifiedFetch } from '@helia/verified-fetch'
import { createHeliaLight } from 'helia'
import { fetch as withoutStreams } from 'whatwg-fetch'
import { hushdexRouter } from './dist/helia.js'
const { options, blocks, asPhone } = JSON.parse(decodeURIComponent(location.hash.slice(1)))
if (asPhone) {
  options.fetch = withoutStreams
  delete URL.canParse
}
const helia = createHeliaLight({ routers: [hushdexRouter(options)], blockBrokers: [trustlessGatewayBlockBroker({ allowLocal: true })] })
const verifiedFetch = await createVerifiedFetch(await helia.start())
const load = async ([cid, text]) => (await (await verifiedFetch('ipfs://' + cid)).text()) === text
const loaded = await Promise.all(Object.entries(blocks).map((block) => load(block).catch(() => false)))
await fetch('/done/' + loaded.filter(Boolean).length)
"""


def sh(command, **options):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True, **options).stdout


def serve_site(bundle, loaded):
    """Serves the page and the blocks, outside the narrow link."""

    class Site(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            name = self.path.split("?")[0].split("/")[-1]
            if self.path.startswith("/done/"):
                loaded.put(int(name))
            body = {"": b'<!doctype html><script type="module" src="app.js"></script>', "app.js": bundle, **BLOCKS}.get(name, b"")
            self.send_response(200)
            self.send_header("Content-Type", "text/javascript" if name == "app.js" else "text/html")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 81), Site)
    server.handle_error = lambda *_: None  # readers hang up
    threading.Thread(target=server.serve_forever, daemon=True).start()


def fill(c):
    """Gives nearly every candidate of a bucket a context and a provider of its own, as in a real index."""
    for p in range(40):
        chain = Chain()
        server = Server(chain, PORT + 100 + p)
        for i in range(10):
            addrs = ["/dns4/p%d.example/tcp/443/https" % p, "/dns4/p%d.example/tcp/4001" % p]
            chain.ad(b"%059d" % i, hashes("%d/%d" % (p, i), 40), metadata=b"\xa0\x12\x64" + b"x" * 100, addrs=addrs)
        body = json.dumps({"Cid": {"/": str(chain.head)}, "Addrs": [b64(server.multiaddr())]}).encode()
        request(c.ingest_urls[0] + "/announce", body, "PUT", {"Content-Type": "application/json"})
        yield chain.head


def narrow(ports):
    sh("ip link set lo mtu 1500 gso_max_size 1500 && tc qdisc add dev lo root handle 1: htb")
    rules = ""
    for n, side in (2, "sport"), (3, "dport"):
        sh("tc class add dev lo parent 1: classid 1:%d htb rate 1gbit quantum 1500" % n)
        rules += 'tcp %s { %s } meta priority set "1:%d"; ' % (side, ports, n)
    sh("nft 'table inet slow { chain out { type filter hook output priority 0; %s}; }'" % rules)


def set_rate(kbit):
    for n in 2, 3:
        sh("tc qdisc replace dev lo parent 1:%d handle %d: tbf rate %dkbit burst 3k latency %dms" % (n, n, kbit, QUEUE))


def test():
    w = Workspace()
    js, loaded = js_client(w), queue.Queue()
    open(js + "/ask.mjs", "w").write(NODE)
    open(js + "/app.js", "w").write(PAGE)
    serve_site(sh("node_modules/.bin/esbuild app.js --bundle --format=esm", cwd=js).encode(), loaded)
    c = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "1")
    for head in list(fill(c)):
        wait("the acknowledgement", lambda: b'"acknowledged"' in request(c.ingest_urls[0] + "/sync/status/ad/%s" % head)[1])
    site = ["--context", "site", "--protocol", "http", "--addr", "/ip4/127.0.0.1/tcp/%d/http" % (PORT + 81)]
    w.run("publish", "--ingest", c.ingest_urls[0], "--dir", w.path("site"), *site, *BLOCKS)
    pin = re.search(r"hdx1\.\S+", c.admin("key", "size", "16000").stdout)[0]
    sh("openssl req -x509 -newkey rsa:4096 -nodes -keyout key.pem -out cert.pem -subj /CN=relay -addext subjectAltName=IP:127.0.0.1", cwd=w.root)
    os.environ.update(SSL_CERT_FILE=w.path("cert.pem"), NODE_EXTRA_CA_CERTS=w.path("cert.pem"))
    relay = "127.0.0.1:%d" % (PORT + 80)
    w.background(
        [HUSHDEX, "relay", "--index", c.front_urls[0], "--listen", relay, "--tls-cert", w.path("cert.pem"), "--tls-key", w.path("key.pem")], "relay.log"
    )
    wait("the relay", lambda: "Listening" in open(w.path("relay.log")).read())
    narrow(",".join(url.rsplit(":", 1)[1] for url in c.find_urls + [relay]))

    def flags(options):
        return [word for name, value in options.items() for word in ("--" + name, value if isinstance(value, str) else ",".join(value))]

    def find(options):
        return lambda: w.run("find", "--json", *flags(options), *BLOCKS, check=False).stdout.count('"provider"')

    def gateway(options):
        url = start_proxy(w, "gateway", PORT + 200 + len(w.children), "--records-mib", "0", *flags(options))
        for cid in 3 * list(BLOCKS):
            request(url + "/cid/" + cid)
        return lambda: sum(ThreadPoolExecutor(20).map(lambda cid: request(url + "/cid/" + cid, timeout=100)[0] == 200, BLOCKS))

    def node(options):
        return lambda: int(sh("node ask.mjs '%s' %s" % (json.dumps(options), " ".join(BLOCKS)), cwd=js))

    def helia(options, as_phone=False):
        def load():
            given = urllib.parse.quote(json.dumps({"options": options, "asPhone": as_phone, "blocks": {cid: text.decode() for cid, text in BLOCKS.items()}}))
            argv = "chromium --headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking --ignore-certificate-errors".split()
            argv += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--remote-debugging-port=0", "--user-data-dir=" + tempfile.mkdtemp(dir=w.root)]
            browser = w.background([*argv, "http://127.0.0.1:%d/#%s" % (PORT + 81, given)], "chromium.log")
            count = loaded.get(timeout=150)
            browser.terminate()
            return count

        return load

    def phone(options):
        return helia(options, as_phone=True)

    ways = {"direct": {"index": c.find_urls}, "relayed": {"relay": "https://" + relay, "pin": pin}, "unpinned": {"relay": "https://" + relay}}
    sent = lambda: int(re.search(r"tbf 2:.*\n Sent (\d+)", sh("tc -s qdisc show dev lo"))[1])

    def relayed():
        with urllib.request.urlopen("https://%s/metrics" % relay) as metrics:
            return sum(map(int, re.findall(r"(?m)^hushdex_relay_responses_total\S* (\d+)", metrics.read().decode())))

    failed = {}
    for reader in find, gateway, node, helia, phone:
        for way, options in ways.items():
            name = "%s-%s" % (reader.__name__, way)
            if os.environ.get("ONLY", "") not in name:
                continue
            set_rate(100_000)
            ask = reader(options)
            time.sleep(2)
            asked = relayed()
            set_rate(KBIT)
            before, began = sent(), time.time()
            count = ask()
            took, size = time.time() - began, (sent() - before) // 1000
            set_rate(100_000)
            print(f"{name:17} {count:2} of 20 in {took:4.1f} s, with {size:3} kB on the link and {relayed() - asked} requests at the relay", flush=True)
            if count < 20:
                failed[name] = count
    return bool(failed), "at %d kbit/s, these found fewer than 20: %s" % (KBIT, failed or "none")


private_namespaces()
main(test)
