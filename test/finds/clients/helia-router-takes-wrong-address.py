#!/usr/bin/env python3
# Shows that the Helia router cannot fetch from a provider that serves Filecoin pieces at one HTTP address, and blocks (a trustless
# gateway, as its own extended provider) at another. The router merges the addresses of all protocols, and Helia tries only the first.
# Through `hushdex gateway`, with a protocol filter, the same provider works. No fault is needed.
# CONTROL=1 gives the first record a libp2p address and Bitswap.
# Needs node 20 and, unless SRC/js/node_modules exists, npm.

from clients import *
import http.server
import threading

SCRIPT = """
Promise.withResolvers ??= function () { const r = {}; r.promise = new Promise((resolve, reject) => Object.assign(r, { resolve, reject })); return r }
process.on('unhandledRejection', () => {})
const { trustlessGatewayBlockBroker } = await import('@helia/trustless-gateway-client')
const { delegatedHTTPRouter } = await import('@helia/delegated-routing-client')
const { createHeliaLight } = await import('helia')
const { CID } = await import('multiformats/cid')
const { hushdexRouter } = await import('./dist/helia.js')
const [index, url, ...cids] = process.argv.slice(2), out = {}
const filterProtocols = ['unknown', 'transport-bitswap', 'transport-ipfs-gateway-http']
for (const [name, router] of [['router', hushdexRouter({ index })], ['gateway', delegatedHTTPRouter({ url, filterAddrs: ['http'], filterProtocols })]]) {
  const helia = await createHeliaLight({ routers: [router], blockBrokers: [trustlessGatewayBlockBroker({ allowLocal: true, allowInsecure: true })] }).start()
  out[name] = 0
  for (const cid of cids) {
    try {
      for await (const _ of helia.blockstore.get(CID.parse(cid), { signal: AbortSignal.timeout(5000) })) {}
    } catch { out[name]++ }
  }
}
console.log(JSON.stringify(out))
process.exit(0)
"""
BLOCKS = {cid_of("block %d" % i): b"block %d" % i for i in range(10)}


class Blocks(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        block = BLOCKS[self.path.split("?")[0].split("/")[-1]] if self.server.server_port == PORT + 81 else b""
        self.send_response(200 if block else 404)
        self.send_header("Content-Length", str(len(block)))
        self.end_headers()
        self.wfile.write(block)

    def log_message(self, *_):
        pass


def test():
    w = Workspace()
    js = js_client(w)
    open(js + "/ask.mjs", "w").write(SCRIPT)
    subprocess.run(["node_modules/.bin/esbuild", "ask.mjs", "--bundle", "--format=esm", "--outfile=bundle.mjs"], cwd=js, check=True, capture_output=True)
    for port in PORT + 81, PORT + 82:
        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Blocks).serve_forever, daemon=True).start()
    c, chain = ready_index(w, "cluster", PORT, "--nodes", "3"), Chain()
    blocks, pieces = ("/ip4/127.0.0.1/tcp/%d/http" % port for port in (PORT + 81, PORT + 82))
    chain.ad(
        b"deal",
        [mh(b) for b in BLOCKS.values()],
        metadata=BITSWAP if CONTROL else b"\xb0\x12\x00",
        addrs=[pieces.removesuffix("/http") if CONTROL else pieces],
        extended=[(chain.key, [blocks], HTTP)],
    )
    body = json.dumps({"Cid": {"/": str(chain.head)}, "Addrs": [b64(Server(chain, PORT + 83).multiaddr())]}).encode()
    request(c.ingest_urls[0] + "/announce", body, "PUT", {"Content-Type": "application/json"})
    wait("the acknowledgement", lambda: b'"acknowledged"' in request(c.ingest_urls[0] + "/sync/status/ad/%s" % chain.head)[1])
    print(w.run("find", "--index", c.find_urls[0], cid_of("block 0")).stdout)
    gateway = start_proxy(w, "gateway", PORT + 80, "--index", c.find_urls[0], "--records-mib", "16")
    failed = json.loads(
        subprocess.run(["node", "bundle.mjs", c.find_urls[0], gateway, *BLOCKS], cwd=js, capture_output=True, text=True, timeout=120, check=True).stdout
    )
    return any(failed.values()), "of 10 blocks, Helia failed to fetch %(router)d through the router and %(gateway)d through the gateway" % failed


main(test)
