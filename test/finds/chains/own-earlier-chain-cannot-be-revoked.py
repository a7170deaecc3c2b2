#!/usr/bin/env python3
"""A provider that once published for itself can never be read anew, and the cure that status names does nothing (O19, C11).

`provider import --earlier` names the provider's own chain before that of its present publisher. The old server is then retired.
After `provider reset --forget` the present chain waits "unless the operator revokes that one". `revoke-publisher` succeeds and changes nothing.
CONTROL=1: the earlier publisher has a key of its own."""

from ipni import *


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
    c, a, b, content = Cluster(), Chain(), Chain(), hashes("content", 50)
    provider, sa, sb = Key().id if CONTROL else a.id, c.serve(a), c.serve(b)
    a.ad(b"first", hashes("first", 50), provider=provider)
    b.ad(b"content", content, provider=provider)
    import_with_earlier(c, provider, sa, sb)
    sa.stop()
    c.admin("provider", "reset", provider, "--forget")
    print(need(lambda: c.chain_status(b).get("Reason"), 20, "the wait"))
    revoke = c.admin("provider", "revoke-publisher", provider, a.id, check=False)
    skip = c.admin("provider", "skip", a.id, check=False)
    until(lambda: c.state(b.head) == "acknowledged", 30)
    found = c.found(content, provider)
    return found < 50, "`revoke-publisher` exits %d and `skip` %d; the present chain is %s, and %d of its 50 hashes are found" % (
        revoke.returncode,
        skip.returncode,
        c.chain_status(b).get("State"),
        found,
    )


main(test)
