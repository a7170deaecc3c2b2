#!/usr/bin/env python3
"""`provider import --earlier` brings back removed content if the present publisher announces during the import.

The provider's earlier publisher advertised context "gone", and its present one removed it. The import should read
them in that order. But an announce, which docs/operations.md asks providers to send, starts the present chain at once.
The removal then comes first, "gone" is found for good, and the command says "Ready for readers".
CONTROL=1 leaves out the announce."""

from rig import *


def test():
    c = Cluster().plan(worker_flags=[]).start().await_healthy()
    earlier, present = Publisher(c, "earlier"), Publisher(c, "provider")
    earlier.add("gone", hashes("gone", 100), provider=present.key)
    for i in range(10):
        earlier.add("kept %d" % i, hashes("kept %d" % i, 100), provider=present.key)
    present.add("gone", remove=True)
    last = present.add("new", hashes("new", 100))
    earlier.delay = 0.3

    indexer = Publisher(c, "the other indexer")
    info = {"AddrInfo": {"ID": present.id}, "Publisher": {"ID": present.id, "Addrs": [present.multiaddr()]}, "LastAdvertisement": {"/": last}}
    indexer.answer = lambda path: (200, json.dumps([info] if path == "/providers" else info).encode())
    command = c.spawn("provider", "import", "http://127.0.0.1:%d" % indexer.port, "--earlier", "%s=%s/p2p/%s" % (present.id, earlier.multiaddr(), earlier.id))
    if not CONTROL:
        wait("an announce to be taken", lambda: present.announce()[0] == 204)
    output = command.communicate(timeout=100)[0]
    print(output.replace(c.root + "/", ""))
    if "Ready for readers" not in output:
        return False, "the import does not say that it is ready"
    time.sleep(3)
    got = c.count(hashes("gone", 100), present)
    return "found" in got, "the import exited with %d and said Ready for readers; the 100 removed hashes: %s" % (command.returncode, got)


main(test)
