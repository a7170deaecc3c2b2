#!/usr/bin/env python3
# Shows that the gateway says that nobody has content, when asked with both IPIP-484 filters as Helia's default router does, although
# a provider passes each filter. The provider has a TCP and an HTTPS address, and published with the default protocol (Bitswap). The
# protocol filter drops its HTTPS address because there is another, the address filter then drops that other, and so the provider.
# A second provider, whose other address is private, keeps only that one. No fault. CONTROL=1 publishes only the HTTPS addresses.
from clients import *

WEB = "/dns4/a.example/tcp/443/https"
PROTOCOLS = "filter-protocols=unknown,transport-bitswap,transport-ipfs-gateway-http"
ADDRS = "filter-addrs=https,webtransport,webrtc,webrtc-direct,wss,tls"


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3")
    for name, other in ("public", "/dns4/a.example/tcp/4001"), ("private", "/ip4/192.168.1.5/tcp/4001"):
        w.run(
            "publish", "--ingest", c.ingest_urls[0], "--dir", w.path(name), "--context", "site", "--addr", WEB, *["--addr", other] * (not CONTROL), cid_of(name)
        )
    gateway = start_proxy(w, "gateway", PORT + 80, "--index", c.find_urls[0], "--records-mib", "16")

    def ask(name, *filters):
        status, body = request("%s/routing/v1/providers/%s?%s" % (gateway, cid_of(name), "&".join(filters)))
        if status != 200:
            raise SetupFailed("the gateway answered %d" % status)
        found = [p["Addrs"] for p in json.loads(body)["Providers"]]
        print(name, [f.split("=")[0] for f in filters], found)
        return found

    if not (ask("public", PROTOCOLS) and ask("public", ADDRS)):
        raise SetupFailed("the provider does not pass each filter")
    both, private = ask("public", PROTOCOLS, ADDRS), ask("private", PROTOCOLS)
    return not both, "a provider that passes each filter gives %s under both; one with a private address too gives %s" % (both, private)


main(test)
