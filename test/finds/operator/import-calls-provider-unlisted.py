"""An import leaves out a provider as "unlisted here", although nobody has unlisted it.

Trigger: before the import, the operator revokes the provider's publisher and then allows it again.
MODE=serve lets the publisher sign, then only serve, and then sign again.
MODE=blocked has the other indexer block the provider. The import then fails to deny it, and an open index serves it.
Promise: an import takes every provider that the other indexer serves, unless the operator has decided otherwise. 7273c2bc imports this one.
Cause: wire/policy.go, WasUnlisted, holds Narrowings, which never falls, against the lengths of Revoked and ServeOnly, which do.
The control only allows the publisher.
"""

from rig import *

MODE = os.environ.get("MODE")


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=()).start().await_healthy()
    host, owner, other = Publisher(c, "a hosting service"), Key("its customer"), Publisher(c, "the other indexer")
    content = hashes("films", 11)
    head = host.add("films", content, provider=owner, signer=owner)
    bystander = Publisher(c, "another provider")
    pairs = ((owner, host, head), (bystander, bystander, bystander.add("maps", hashes("maps", 3))))
    infos = [{"AddrInfo": {"ID": p.id}, "Publisher": {"ID": by.id, "Addrs": [by.multiaddr()]}, "LastAdvertisement": {"/": ad}} for p, by, ad in pairs]
    served = {"/providers": infos} | {"/providers/" + info["AddrInfo"]["ID"]: info for info in infos}
    if MODE == "blocked":
        del served["/providers/" + owner.id]
    other.answer = lambda path: (200, json.dumps(served[path]).encode()) if path in served else (404, b"")
    c.admin("provider", "allow-publisher", owner.id, host.id)
    if not CONTROL:
        c.admin("provider", *(("allow-publisher", "--serve-only") if MODE == "serve" else ("revoke-publisher",)), owner.id, host.id)
        c.admin("provider", "allow-publisher", owner.id, host.id)
    done = c.admin("provider", "import", "http://127.0.0.1:%d" % other.port, "--earlier", "none", check=False)
    if MODE == "blocked":
        c.admin("settings", "set", "open", "true")
        wait("an announce to be taken", lambda: host.announce()[0] == 204)
    until(lambda: c.count(content, owner) == {"found": 11}, 8, 0.2)
    got = c.count(content, owner)
    wanted = {"absent" if MODE == "blocked" else "found": 11}
    return got != wanted, "the provider's hashes: %s; the import ends with %d, and says %r" % (got, done.returncode, done.stdout.partition("\n")[0])


main(test)
