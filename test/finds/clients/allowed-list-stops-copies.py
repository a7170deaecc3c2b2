"""After `content allow` of a few hundred hashes, a copy refuses every lookup once 54 s are up, although it lacks under 1% of its slots.

Trigger: HASHES (800) are denied when the copy's base is written, and are allowed in one command while ingestion goes on.
Promise: docs/copy.md of 7273c2bc, "copies refuse the affected slots until they have fetched them". That release goes on answering for the other 99%.
Cause: localcopy/data.go, show, gives lookups nothing newer until every slot is back, and the last view ends after 54 s. Each slot takes a request of its own
(state.go, requestsFor), four at once, and each of those waits for the exporter's next file of changes.
The control allows 20 hashes.
"""

import itertools
import threading

from rig import *

HASHES = 20 if CONTROL else int(os.environ.get("HASHES", "800"))


def test() -> tuple[bool, str]:
    c, chain, live = Cluster().plan().start().await_healthy(), Chain(), Chain()
    denied, others = hashes("denied", HASHES), cids_of(hashes("other", 100))
    chain.ad(b"site", denied + hashes("other", 100))
    for i in range(16):
        chain.ad(b"bulk %d" % i, hashes("bulk %d" % i, 300000))
    c.announce(c.serve(chain))
    c.await_state(chain.head, seconds=120)
    listed = c.write("denied.txt", cids_of(denied))
    c.admin("content", "deny", "--file", listed)
    exporter = c.add("export").start()
    url = "http://127.0.0.1:%d" % c.take_port()
    c.background([HUSHDEX, "copy", "--from", exporter.url, "--dir", c.path("copy"), "--listen", url[7:], "--cache-mib", "16"], "copy.log")
    wait("the copy", lambda: fetch(url + "/ready")[0] == 200)
    server = c.serve(live)

    def ingest() -> None:
        for i in itertools.count():
            live.ad(b"upload %d" % i, hashes("upload %d" % i, 3))
            c.announce(server)
            time.sleep(0.1)

    def found(cids: list[str]) -> int:
        lines = c.run("find", "--json", "--index", url, *cids, check=False, may_hang=True, timeout=5).stdout.splitlines()
        return sum(bool(json.loads(line).get("records")) for line in lines)

    threading.Thread(target=ingest, daemon=True).start()
    c.admin("content", "allow", "--file", listed)
    began, fewest = time.time(), 100
    while time.time() - began < 400 and (found(cids_of(denied[:20])) < 20 or fetch(url + "/ready")[0] != 200):
        fewest = min(fewest, found(others))
        time.sleep(2)
    return fewest < 50, "the copy has the allowed hashes after %.0f s, and meanwhile answered as few as %d of 100 other lookups" % (time.time() - began, fewest)


main(test)
