#!/usr/bin/env python3
# Shows that Kubo, set up as in docs/gateway.md, cannot fetch a provider's Bitswap content once that provider also publishes other
# content over HTTP. --addr is for all of a provider's contexts, so the gateway gives the HTTP address with the record that is for
# Bitswap only. Kubo uses only HTTP for a peer that has such an address, gets 404, and never dials its libp2p address. No fault.
# CONTROL=1 leaves out the HTTP context and its address. Needs root, unshare and Kubo 0.40.1 (KUBO).
from clients import *
import http.server
import threading

KUBO = os.environ.get("KUBO", "ipfs")
BLOCKS, asked = {cid_of("site"): b"site", "bafkqaaa": b""}, []


class Site(http.server.BaseHTTPRequestHandler):
    """A trustless gateway that has only the site."""

    def do_GET(self):
        name = self.path.split("?")[0].split("/")[-1]
        asked.append(name)
        self.send_response(200 if name in BLOCKS else 404)
        self.send_header("Content-Length", str(len(BLOCKS.get(name, b""))))
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(BLOCKS.get(name, b""))

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3")
    gateway = start_proxy(w, "gateway", PORT + 80, "--index", c.find_urls[0])
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 81), Site).serve_forever, daemon=True).start()
    env = lambda name: ["env", "IPFS_TELEMETRY=off", "IPFS_PATH=" + w.path(name), KUBO]

    def ipfs(name, *args, **options):
        return subprocess.run(env(name) + list(args), capture_output=True, text=True, timeout=60, **options)

    def kubo(name, port):
        ipfs(name, "init", "--profile", "test", check=True)
        config = json.load(open(w.path(name, "config")))
        config |= {
            "AutoConf": {"Enabled": False},
            "Bootstrap": [],
            "DNS": {"Resolvers": {}},
            "Provide": {"Enabled": False},
            "AutoTLS": {"Enabled": False},
            "Routing": {"Type": "delegated", "DelegatedRouters": [gateway]},
        }
        config["Ipns"]["DelegatedPublishers"], config["Addresses"]["Swarm"] = [], ["/ip4/127.0.0.1/tcp/%d" % port]
        json.dump(config, open(w.path(name, "config"), "w"))
        w.background(env(name) + ["daemon"], name + ".log")
        wait(name, lambda: "Daemon is ready" in open(w.path(name + ".log")).read())

    def publish(*args):
        w.run("publish", "--ingest", c.ingest_urls[0], "--dir", w.path("chain"), "--key", w.path("provider", "config"), *args)

    kubo("provider", PORT + 82)
    libp2p, web = "/ip4/127.0.0.1/tcp/%d" % (PORT + 82), "/ip4/127.0.0.1/tcp/%d/http" % (PORT + 81)
    cid = ipfs("provider", "add", "-Q", input="hello", check=True).stdout.strip()
    publish("--context", "repo", "--protocol", "bitswap", "--addr", libp2p, cid)
    if not CONTROL:
        publish("--context", "site", "--protocol", "http", "--addr", libp2p, "--addr", web, cid_of("site"))
    print(request(gateway + "/routing/v1/providers/%s?filter-protocols=transport-bitswap" % cid)[1].decode().strip())
    kubo("reader", PORT + 83)
    r = ipfs("reader", "--timeout=30s", "cat", cid)
    print("the HTTP server was asked for it %d times" % asked.count(cid))
    return r.stdout != "hello", "`ipfs cat` of content that is advertised for Bitswap gave %r" % (r.stdout or r.stderr.strip())


private_namespaces()
main(test)
