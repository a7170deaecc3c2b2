#!/usr/bin/env python3
"""`provider reset --forget` applies a fork that a host that may only serve has made up, although nobody has accepted it.

Trigger: the host uses the signature of an old removal for another context, and its chain waits for `provider accept`.
The operator rebuilds the provider. With MODE=skipped the operator has first run `provider skip`, as the status says.
Promise (docs/ingestion.md): such a chain waits for `provider accept` at a fork, and a skipped advertisement is left out.
Cause: only liveChain.doubtHosted looks for a fork. The draft reads the made-up branch from its start, where nothing goes back.
CONTROL=1: no rebuild.
"""

from rig import *

ADDR = "/dns4/owner.example/tcp/4001"


def test() -> tuple[bool, str]:
    c, host, owner, films, books = Cluster().up(), Chain(), Key(), hashes("films", 10), hashes("books", 10)
    c.admin("provider", "allow-publisher", owner.id, host.id, "--serve-only")
    host.ad(b"films", films, provider=owner.id, signer=owner)
    removal = advertisement(owner, owner.id, host.head, NO_ENTRIES, b"other", [ADDR], b"", True)
    host.head = host.put(removal)
    host.ad(b"books", books, provider=owner.id, signer=owner)
    c.publish(server := c.serve(host))
    host.head = host.put(removal | {"ContextID": b"films"})  # No key of the provider's is used here.
    c.announce(server)
    wait("the doubt", lambda: "provider accept" in c.chain_status(host).get("Reason", ""), 20)
    if os.environ.get("MODE") == "skipped":
        c.admin("provider", "skip", host.id)
    rebuilt = not CONTROL and succeeds(c.forget(owner.id), 15)
    found = c.found(films + books, owner.id)
    return found < 20, "%d of 20 hashes are found, and a rebuild has %s" % (found, "succeeded" if rebuilt else "not ended")


main(test)
