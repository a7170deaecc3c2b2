#!/usr/bin/env python3
"""At a worker without IPv6, a publisher that also announces an IPv6 address for libp2p is never believed, and never silent.

Trigger: the worker's machine has IPv6 turned off, as many containers have. The publisher serves over IPv4, and announces both addresses.
It has lost the entries of a context that it has since removed, and then removes another. MODE=skip uses `skip-missing` for a live context.
With MODE=silent it goes away under --hide-after, and with MODE=fork it goes on from an earlier advertisement.
Promise (docs/ingestion.md): missing entries are superseded or postponed, a silent provider is hidden, and the only address may fork.
Cause: the dial's EADDRNOTAVAIL is an ErrLocal. fetch.race lets that replace the primary address's answer unless it is a stranger's,
and any libp2p address counts as authenticated, even if it has never answered.
CONTROL=1: the machine has IPv6, and refuses the connection.
"""

from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "superseded")


def test() -> tuple[bool, str]:
    if not CONTROL:
        with open("/proc/sys/net/ipv6/conf/all/disable_ipv6", "w") as f:
            f.write("1")
    c = Cluster().plan(worker_flags=["--open", "--poll", "1s"] + ["--hide-after", "4s"] * (MODE == "silent")).start().await_healthy()
    other, chain, content = Chain(), Chain(), hashes("films", 10)
    other.ad(b"other", hashes("other", 1))
    c.publish(c.serve(other))
    server = c.serve(chain)
    ipv6 = with_peer(b"\x29" + socket.inet_pton(socket.AF_INET6, "::1") + b"\x06" + c.take_port().to_bytes(2, "big"), chain.key)

    def announce() -> None:
        body = json.dumps({"Cid": {"/": str(chain.head)}, "Addrs": [b64(server.multiaddr()), b64(ipv6)]}).encode()
        wait("an announce to be taken", lambda: c.ask_worker("/announce", body, "PUT", {"Content-Type": "application/json"})[0] == 204)

    first = chain.ad(b"films", content)
    chain.ad(b"books", hashes("books", 1))
    announce()
    c.await_state(chain.head)
    if MODE == "silent":
        server.stop()
    else:
        if MODE == "fork":
            chain.head = first
        else:
            server.missing.add(str(chain.entries_of[chain.ad(b"lost", hashes("lost", 5))]))
            c.admin("provider", "skip-missing", chain.id) if MODE == "skip" else chain.ad(b"lost", remove=True)
        chain.ad(b"films", remove=True)
        announce()
    until(lambda: not c.found(content, chain.id), 40, 0.5)
    found = c.found(content, chain.id)
    return found > 0, "%d of 10 hashes are still found, and the chain says: %s" % (found, c.chain_status(chain).get("Reason"))


main(test)
