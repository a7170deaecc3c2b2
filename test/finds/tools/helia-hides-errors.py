#!/usr/bin/env python3
# Shows that with the Helia router an index that is down cannot be told from content that nobody has: helia.routing,
# the blockstore and verifiedFetch give the same result for both, and so do the progress events, which a router may send.
# CONTROL=1 leaves the index up, so the content is fetched. Needs node 20 and, unless SRC/js/node_modules exists, npm.
from clients import *
import http.server
import threading

SCRIPT = """
Promise.withResolvers ??= function () { const r = {}; r.promise = new Promise((resolve, reject) => Object.assign(r, { resolve, reject })); return r }
const { trustlessGatewayBlockBroker } = await import('@helia/trustless-gateway-client')
const { createVerifiedFetch } = await import('@helia/verified-fetch')
const { createHeliaLight } = await import('helia')
const { CID } = await import('multiformats/cid')
const { hushdexRouter } = await import('./dist/helia.js')
const [index, text] = process.argv.slice(2), cid = CID.parse(text), router = hushdexRouter({ index }), events = []
const helia = await createHeliaLight({ routers: [router], blockBrokers: [trustlessGatewayBlockBroker({ allowLocal: true, allowInsecure: true })] }).start()
const chain = (e) => e ? [e.name, ...(e.errors ?? []).flatMap(chain), ...chain(e.cause)] : []
const count = async (items) => { try { let n = 0; for await (const _ of items) n++; return n } catch (e) { return chain(e).join(' < ') } }
const options = () => ({ signal: AbortSignal.timeout(15000), onProgress: (e) => events.push(e.type) })
const out = { alone: await count(router.findProviders(cid)) }
out.helia = { routing: await count(helia.routing.findProviders(cid, options())), block: await count(helia.blockstore.get(cid, options())) }
out.helia.fetch = (await (await createVerifiedFetch(helia))('ipfs://' + text, options())).status
out.helia.events = [...new Set(events)].sort()
console.log(JSON.stringify(out))
process.exit(0)
"""


class Blocks(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "5")
        self.end_headers()
        self.wfile.write(b"hello")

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
    w.run(
        "publish",
        "--ingest",
        c.ingest_urls[0],
        "--dir",
        w.path("provider"),
        "--context",
        "site",
        "--protocol",
        "http",
        "--addr",
        "/ip4/127.0.0.1/tcp/%d/http" % (PORT + 81),
        cid_of("hello"),
    )

    def ask(name):
        r = subprocess.run(["node", "bundle.mjs", c.find_urls[0], cid_of(name)], cwd=js, capture_output=True, text=True, timeout=80)
        if r.returncode:
            raise SetupFailed(r.stderr)
        return json.loads(r.stdout)

    absent = ask("nobody has this")
    if not CONTROL:
        for node in c.nodes[1:]:
            os.kill(node.pid, signal.SIGSTOP)
        for member in c.members:
            os.kill(member.pid, signal.SIGSTOP)
        wait("lookups to be refused", lambda: w.run("find", "--index", c.find_urls[0], cid_of("hello"), check=False).returncode == 2)
    present = ask("hello")
    for p in c.nodes + c.members:
        os.kill(p.pid, signal.SIGCONT)
    print("absent content:      ", absent)
    print("acknowledged content:", present)
    same = absent["helia"] == present["helia"]
    return same, "the router alone gives %s; through Helia the result is %s for absent content" % (present["alone"], "exactly that" if same else "not that")


main(test)
