#!/usr/bin/env python3
"""Kubo or Helia cannot fetch from a trustless gateway whose address leaves the port, the scheme or the host's name implied.

Each spelling has a provider and a block of its own, on one HTTPS server at localhost:443. Kubo asks a gateway. Helia, in Chromium,
asks the gateway and then the index. CONTROL=1 spells each address in full. Needs root, unshare, openssl, haproxy, node 20, chromium and Kubo (KUBO)."""

import http.server
import queue
import threading
import urllib.parse

from clients import *

KUBO = os.environ.get("KUBO", "ipfs")
FULL = "/dns4/localhost/tcp/443/https"
SPELLINGS = [
    FULL,
    "/dns4/localhost/https",
    "/dns4/localhost/tls/http",
    "/dns4/localhost/tcp/443",
    "/dns4/localhost/tcp/443/tls",
    "/dns4/localhost/tls",
    "/dnsaddr/localhost/tcp/443/https",
    "/ip4/127.0.0.1/tcp/443/tls/sni/localhost/http",
]
BLOCKS = {cid_of(spelling): spelling for spelling in SPELLINGS}

PAGE = """
import { delegatedHTTPRouter } from '@helia/delegated-routing-client'
import { trustlessGatewayBlockBroker } from '@helia/trustless-gateway-client'
import { createVerifiedFetch } from '@helia/verified-fetch'
import { createHeliaLight } from 'helia'
import { hushdexRouter } from './dist/helia.js'
const { gateway, index, blocks } = JSON.parse(decodeURIComponent(location.hash.slice(1)))
const missed = {}
for (const [way, router] of [['Helia by the gateway', delegatedHTTPRouter({ url: gateway })], ['Helia by the index', hushdexRouter({ index })]]) {
  const helia = createHeliaLight({ routers: [router], blockBrokers: [trustlessGatewayBlockBroker({ allowLocal: true })] })
  const verifiedFetch = await createVerifiedFetch(await helia.start())
  missed[way] = []
  for (const [cid, text] of Object.entries(blocks)) {
    const got = await verifiedFetch('ipfs://' + cid, { signal: AbortSignal.timeout(5000) }).then((r) => r.text(), String)
    if (got !== text) missed[way].push(text)
  }
}
await fetch('/done?' + encodeURIComponent(JSON.stringify(missed)))
"""


def serve_site(w, bundle, results):
    class Site(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            path, _, query = self.path.partition("?")
            name = path.split("/")[-1]
            if name == "done":
                results.put(json.loads(urllib.parse.unquote(query)))
            body = {"": '<!doctype html><script type="module" src="app.js"></script>', "app.js": bundle, **BLOCKS}.get(name, "").encode()
            self.send_response(200)
            self.send_header("Content-Type", {"": "text/html", "app.js": "text/javascript"}.get(name, "application/vnd.ipld.raw"))
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Access-Control-Allow-Origin", "*")
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(body)

        do_HEAD = do_GET

        def log_message(self, *_):
            pass

    certify = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=localhost -addext subjectAltName=DNS:localhost"
    subprocess.run(certify.split(), cwd=w.root, check=True, capture_output=True)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 81), Site)
    server.handle_error = lambda *_: None  # readers hang up
    threading.Thread(target=server.serve_forever, daemon=True).start()
    open(w.path("both.pem"), "w").write(open(w.path("cert.pem")).read() + open(w.path("key.pem")).read())
    proxy = "listen site\n mode http\n bind 127.0.0.1:443 ssl crt %s alpn h2\n server site 127.0.0.1:%d\n"  # Kubo insists on HTTP/2
    open(w.path("haproxy.cfg"), "w").write(proxy % (w.path("both.pem"), PORT + 81))
    w.background(["haproxy", "-f", w.path("haproxy.cfg")], "haproxy.log")


def kubo_misses(w, gateway):
    argv = ["env", "IPFS_TELEMETRY=off", "IPFS_PATH=" + w.path("kubo"), "SSL_CERT_FILE=" + w.path("cert.pem"), KUBO]
    subprocess.run([*argv, "init", "--profile", "test"], check=True, capture_output=True)
    config = json.load(open(w.path("kubo", "config")))
    config |= {"Bootstrap": [], "DNS": {"Resolvers": {}}, "Routing": {"Type": "delegated", "DelegatedRouters": [gateway]}}
    config |= {part: {"Enabled": False} for part in ("AutoConf", "Provide", "AutoTLS")}
    config["Ipns"]["DelegatedPublishers"] = []
    json.dump(config, open(w.path("kubo", "config"), "w"))
    for cid, spelling in BLOCKS.items():  # a new daemon each time, since one asks the providers that it knows for everything
        daemon = w.background([*argv, "daemon"], cid + ".log")
        wait("Kubo", lambda: "Daemon is ready" in open(w.path(cid + ".log")).read())
        if subprocess.run([*argv, "--timeout=8s", "block", "get", cid], capture_output=True, text=True).stdout != spelling:
            yield spelling
        daemon.terminate()
        daemon.wait()


def test():
    w = Workspace()
    js, results = js_client(w), queue.Queue()
    open(js + "/app.js", "w").write(PAGE)
    serve_site(w, subprocess.check_output("node_modules/.bin/esbuild app.js --bundle --format=esm --log-level=error".split(), cwd=js, text=True), results)
    c = ready_index(w, "cluster", PORT, "--nodes", "3")
    for cid, spelling in BLOCKS.items():
        w.run(
            "publish", "--ingest", c.ingest_urls[0], "--dir", w.path(cid), "--context", "c", "--protocol", "http", "--addr", FULL if CONTROL else spelling, cid
        )
    gateway = start_proxy(w, "gateway", PORT + 80, "--index", c.find_urls[0])
    argv = "chromium --headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking --ignore-certificate-errors".split()
    argv += ["--host-resolver-rules=MAP localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--remote-debugging-port=0"]
    given = urllib.parse.quote(json.dumps({"gateway": gateway, "index": c.find_urls[0], "blocks": BLOCKS}))
    w.background([*argv, "--user-data-dir=" + w.path("chromium"), "http://127.0.0.1:%d/#%s" % (PORT + 81, given)], "chromium.log")
    missed = {"Kubo": list(kubo_misses(w, gateway))} | results.get(timeout=100)
    return any(missed.values()), "not fetched: %s" % missed


private_namespaces()
main(test)
