#!/usr/bin/env python3
"""An import reads a host's chain to see who signs it, and guesses, or goes where it should not.

MODE=failing (the default): the host signed the first of three advertisements, and answers 503 for the second during the first run.
  Promise: what cannot be known is never guessed. A second run is ready, with all content. With the guess, only a rebuild brought it.
MODE=private: the other indexer has a private address, and a stranger has had it list another one.
  Promise: only --allow-private lets the list lead to a private address other than the indexer's own.
CONTROL=1: the host never fails, or --allow-private is given.
"""

from rig import *


def listing(c: Cluster, owner: Key, host: Publisher, addr: str) -> list[str]:
    other = Publisher(c, "the other indexer")
    info = {"AddrInfo": {"ID": owner.id}, "Publisher": {"ID": host.id, "Addrs": [addr]}, "LastAdvertisement": {"/": str(Cid(host.head))}}
    served = {"/providers": [info], "/providers/" + owner.id: info}
    other.answer = lambda path: (200, json.dumps(served[path]).encode()) if path in served else (404, b"")
    return ["provider", "import", "http://127.0.0.1:%d" % other.port, "--earlier", "none", "--stuck-after", "3s"]


def failing() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=()).start().await_healthy()
    host, owner = Publisher(c, "a hosting service"), Key("its customer")
    ads = [host.add(name, hashes(name, 5), provider=owner, signer=signer) for name, signer in (("a", host.key), ("b", owner), ("c", owner))]
    command, sound = listing(c, owner, host, host.multiaddr()), host.answer
    host.answer = lambda path: (503, b"") if path.endswith(ads[1]) and not CONTROL else sound(path)
    c.admin(*command, check=False)
    host.answer = sound
    code = c.admin(*command, check=False).returncode
    got = c.count(hashes("a", 5), owner)
    return code != 0 or got != {"found": 5}, "the second run exits with %d, and the first advertisement's hashes give %s" % (code, got)


def private() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=()).start().await_healthy()
    host, owner, asked = Publisher(c, "a private service"), Key("a stranger"), []
    host.add("a", hashes("a", 5), provider=owner)
    host.answer = lambda path: asked.append(path) or (404, b"")
    c.admin(*listing(c, owner, host, "/dns4/localhost/tcp/%d/http" % host.port), "--dry-run", *["--allow-private"] * CONTROL)
    return bool(asked) != CONTROL, "the private service got %d requests" % len(asked)


main(private if os.environ.get("MODE") == "private" else failing)
