"""A web page of any origin reads a private index through a gateway that uses its visitor's copy, although the copy itself refuses that page.

Trigger: `reader keyless refuse`, a `hushdex copy` with a key, and a gateway with "only that URL as --index" (docs/gateway.md), which needs no key.
Promise: CHANGELOG.md lists "A web page could read a private index through its visitor's copy or gateway" as fixed.
Cause: cmd/hushdex/gateway.go sets OwnHost only if the gateway has a token itself. The copy does not tell it that it is private.
The control gives the gateway the token too.
"""

from clients import *


def test() -> tuple[bool, str]:
    c, chain, content = Cluster().plan().start().await_healthy(), Chain(), hashes("site", 1)
    chain.ad(b"site", content)
    c.publish(c.serve(chain))
    keyed = os.environ | {"HUSHDEX_TOKEN": c.admin("reader", "add", "staff", quiet=True).stdout.split()[-1]}
    c.admin("reader", "keyless", "refuse")
    exporter, copy, gateway = c.add("export").start(), "127.0.0.1:%d" % c.take_port(), "127.0.0.1:%d" % c.take_port()
    wait("the exporter", exporter.ready)
    c.background([HUSHDEX, "copy", "--listen", copy, "--from", exporter.url, "--dir", c.path("copy"), "--cache-mib", "32"], "copy.log", env=keyed)
    c.background([HUSHDEX, "gateway", "--listen", gateway, "--index", "http://" + copy], "gateway.log", env=keyed if CONTROL else None)
    url = "http://%s/routing/v1/providers/%s" % (gateway, cids_of(content)[0])
    wait("the gateway", lambda: chain.id in fetch(url)[1])

    answer = sh("curl", "--silent", "--include", "--header", "Origin: https://site.example", "--header", "Sec-Fetch-Site: cross-site", url)
    readable = chain.id in answer and "access-control-allow-origin: *" in answer.lower()
    return readable, "another site's request got %s, and %s the provider" % (answer.splitlines()[0], "may read" if readable else "cannot read")


main(test)
