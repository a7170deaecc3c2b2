#!/usr/bin/env python3
"""A provider that once published for itself can never be read anew, and the cure that status names does nothing (O19, C11).

`provider import --earlier` names the provider's own chain before that of its present publisher. The old server is then retired.
After `provider reset --forget` the rebuild waits for that one. `revoke-publisher` must free it, and drop that chain's content.
CONTROL=1: the earlier publisher has a key of its own."""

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
    c, a, b, content = Cluster().up(), Chain(), Chain(), hashes("content", 50)
    provider, sa, sb = Key().id if CONTROL else a.id, c.serve(a), c.serve(b)
    a.ad(b"first", hashes("first", 50), provider=provider)
    b.ad(b"content", content, provider=provider)
    import_with_earlier(c, provider, sa, sb)
    sa.stop()
    order, count = c.forget(provider), lambda: (c.found(hashes("first", 50), provider), c.found(content, provider))
    wait("the wait", lambda: c.rebuild(provider).startswith("waiting"), 20, 0.05)
    print(c.rebuild(provider))
    before = count()
    c.admin("provider", "revoke-publisher", provider, a.id)
    ended, after = succeeds(order, 30), count()
    return (
        (before, ended, after) != ((50, 50), True, (0, 50)),
        "of the two chains' 50 hashes each, %s are found before `revoke-publisher` and %s after; the order has ended: %s" % (before, after, ended),
    )


main(test)
