#!/usr/bin/env python3
"""A publisher that takes over after `provider import --earlier` is never put in order, and what it removed comes back for good.

The import names A before B. Later C takes over and removes B's context. All answer throughout, A within 0.3 s.
`provider reset --forget` reads C at once, since the import's list lacks it. CONTROL=1: B makes the removal itself."""

from rig import *


def import_with_earlier(c, provider, earlier, present):
    """Imports one provider from a stand-in for another indexer. earlier and present are Servers."""
    address = lambda s: "/ip4/127.0.0.1/tcp/%d/http" % s.port
    info = {
        "AddrInfo": {"ID": provider},
        "Publisher": {"ID": present.chain.id, "Addrs": [address(present)]},
        "LastAdvertisement": {"/": str(present.chain.head)},
    }

    class Indexer(http.server.BaseHTTPRequestHandler):
        def log_message(self, *a):
            pass

        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps([info] if self.path == "/providers" else info).encode())

    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", PORT + 29), Indexer).serve_forever, daemon=True).start()
    c.admin("provider", "import", "http://127.0.0.1:%d" % (PORT + 29), "--earlier", "%s=%s/p2p/%s" % (provider, address(earlier), earlier.chain.id))


def test():
    c, provider, a, b, gone = Cluster().up(), Key().id, Chain(), Chain(), hashes("gone", 50)
    sa, sb = c.serve(a), c.serve(b)
    a.ad(b"first", hashes("first", 50), provider=provider)
    b.ad(b"gone", gone, provider=provider)
    import_with_earlier(c, provider, sa, sb)
    last = sb if CONTROL else c.serve(Chain())
    c.admin("provider", "allow-publisher", provider, last.chain.id)
    removal = last.chain.ad(b"gone", remove=True, provider=provider)
    c.publish(last)
    sa.hook = lambda name, handler: time.sleep(0.3)
    c.admin("provider", "reset", provider, "--forget")
    for ad in (b.head, removal):
        c.await_state(ad, seconds=100)
    time.sleep(2)
    found = c.found(gone, provider)
    return found, "%d of 50 removed hashes are found, and the removal is %s" % (found, c.state(removal))


main(test)
