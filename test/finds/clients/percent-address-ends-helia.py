#!/usr/bin/env python3
# Shows that one provider's address with a percent sign in its path (/http-path/100%25) keeps Helia from fetching content
# that another provider serves. The Helia router and the gateway both pass the address on, and Helia's whole search ends
# at it with "URI malformed". The router keeps the providers' order, so there every fetch fails; the gateway shuffles them.
# CONTROL=1 gives that provider the path "100" instead. Its port is closed in both cases.
# Needs node 20 and, unless SRC/js/node_modules exists, npm.
from clients import *
import http.server
import threading

SCRIPT = """
Promise.withResolvers ??= function () { const r = {}; r.promise = new Promise((resolve, reject) => Object.assign(r, { resolve, reject })); return r }
process.on('unhandledRejection', () => {}) // as in a browser: Helia's delegated client has one whenever it stops reading early
const { trustlessGatewayBlockBroker } = await import('@helia/trustless-gateway-client')
const { delegatedHTTPRouter } = await import('@helia/delegated-routing-client')
const { createHeliaLight } = await import('helia')
const { CID } = await import('multiformats/cid')
const { hushdexRouter } = await import('./dist/helia.js')
const [index, gateway, ...cids] = process.argv.slice(2), out = {}
for (const [name, router] of [['router', hushdexRouter({ index })], ['gateway', delegatedHTTPRouter({ url: gateway, filterAddrs: ['http'] })]]) {
  const helia = await createHeliaLight({ routers: [router], blockBrokers: [trustlessGatewayBlockBroker({ allowLocal: true, allowInsecure: true })] }).start()
  const seen = out[name] = {}
  for (const cid of cids) {
    let result = 'fetched'
    try {
      for await (const _ of helia.blockstore.get(CID.parse(cid), { signal: AbortSignal.timeout(10000) })) {}
    } catch (error) {
      result = (error.errors?.[0] ?? error).message
    }
    seen[result] = (seen[result] ?? 0) + 1
  }
}
console.log(JSON.stringify(out))
process.exit(0)
"""
BLOCKS = {cid_of("block %d" % i): b"block %d" % i for i in range(20)}


class Blocks(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        block = BLOCKS[self.path.split("?")[0].split("/")[-1]]
        self.send_response(200)
        self.send_header("Content-Length", str(len(block)))
        self.end_headers()
        self.wfile.write(block)

    def log_message(self, *_):
        pass


def test():
    w = Workspace()
    js = js_client(w)
    open(os.path.join(js, "ask.mjs"), "w").write(SCRIPT)
    # Helia's build for Node needs Node 22, so this takes the one for browsers, as docs/web.md does.
    subprocess.run(["node_modules/.bin/esbuild", "ask.mjs", "--bundle", "--format=esm", "--outfile=bundle.mjs"], cwd=js, check=True, capture_output=True)
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 81), Blocks).serve_forever, daemon=True).start()
    c = ready_index(w, "cluster", PORT, "--nodes", "3")
    for name, address in ("odd", "/tcp/%d/http/http-path/%s" % (PORT + 82, "100" if CONTROL else "100%25")), ("good", "/tcp/%d/http" % (PORT + 81)):
        w.run(
            "publish",
            "--ingest",
            c.ingest_urls[0],
            "--dir",
            w.path(name),
            "--context",
            "site",
            "--protocol",
            "http",
            "--addr",
            "/ip4/127.0.0.1" + address,
            *BLOCKS,
        )
    gateway = start_proxy(w, "gateway", PORT + 80, "--index", c.find_urls[0], "--records-mib", "16")
    r = subprocess.run(["node", "bundle.mjs", c.find_urls[0], gateway, *BLOCKS], cwd=js, capture_output=True, text=True, timeout=150)
    if r.returncode:
        raise SetupFailed(r.stderr)
    seen = json.loads(r.stdout)
    print(seen)
    failed = {name: len(BLOCKS) - results.get("fetched", 0) for name, results in seen.items()}
    return any(
        failed.values()
    ), "of 20 blocks that a provider serves, Helia failed to fetch %(router)d through the router and %(gateway)d through the gateway" % failed


main(test)
