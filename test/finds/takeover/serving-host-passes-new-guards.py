#!/usr/bin/env python3
"""A host that may only serve still revives removed content, removes another context, or moves a provider to another port.

Trigger: a second host serves the provider's first advertisement under another context ID, after the provider has removed that content.
MODE=late: while the provider is unlisted, its host uses the signature of an old removal for another context. The operator then allows it again.
MODE=address: the host moves the end of the port into the metadata, which is go-libipni's for HTTP.
Promise (docs/ingestion.md): such a chain waits for `provider accept` at a fork. Its host can only give the newest advertisement
another context ID, or drop extended providers.
Cause: liveChain.goesBack lets a chain without a cursor begin anew. A list's reading never asks it, and nor does a rejection.
fetch.namesTransport does not know code 0x01e0, so recut keeps the host's border.
CONTROL=1: the first host serves the made-up advertisement, the provider stays allowed, or the metadata is Bitswap's.
"""

from rig import *

MODE, ADDR = os.environ.get("MODE", "revive"), "/dns4/owner.example/tcp/4001"


def test() -> tuple[bool, str]:
    c, host, owner, content = Cluster().plan(worker_flags=()).start().await_healthy(), Chain(), Key(), hashes("films", 10)
    c.admin("provider", "allow", owner.id)
    c.admin("provider", "allow-publisher", owner.id, host.id, "--serve-only")
    server, entries = c.serve(host), host.chunks(content)
    metadata = varint(0x01E0) if MODE == "address" and not CONTROL else BITSWAP
    first = advertisement(owner, owner.id, None, entries, b"films", [ADDR], metadata, False)

    def offer(at: Server, ad: dict[str, Any]) -> None:
        at.chain.head = at.chain.put(ad)
        c.announce(at)
        until(lambda: c.state(at.chain.head) in ("acknowledged", "rejected"), 8)

    if MODE == "address":
        offer(server, first | {"Addresses": [ADDR[:-2]], "Metadata": ADDR[-2:].encode() + metadata})
        shown = {addr for record in c.records(content)[0] for addr in record["addrs"]}
        return bool(shown - {ADDR}), "the advertisement is %s, and lookups give %s" % (c.state(host.head), sorted(shown))
    offer(server, first)
    removal = advertisement(owner, owner.id, host.head, NO_ENTRIES, b"films" if MODE == "revive" else b"other", [ADDR], b"", True)
    offer(server, removal)
    host.ad(b"books", hashes("books", 1), provider=owner.id, signer=owner, addrs=[ADDR])
    c.publish(server)
    # From here on, no key of the provider's is used.
    if MODE == "late":
        c.admin("provider", "allow", host.id)
        c.admin("provider", "allow" if CONTROL else "unlist", owner.id)
        offer(server, removal | {"ContextID": b"films"})
        c.admin("provider", "allow", owner.id)
        until(lambda: c.state(host.head) == "acknowledged", 8)
    else:
        if not CONTROL:
            second = Chain()
            second.blocks, server = host.blocks, c.serve(second)
            c.admin("provider", "allow-publisher", owner.id, second.id, "--serve-only")
        offer(server, first | {"ContextID": b"again"})
    found, right = c.found(content, owner.id), 10 * (MODE == "late")
    return found != right, "the made-up advertisement is %s, and %d hashes are found in place of %d" % (c.state(server.chain.head), found, right)


main(test)
