"""A gateway that is short of memory turns a fallback's answer that names a provider into an empty 200.

Trigger: readers ask for NDJSON, as Kubo does, and 500 of them wait for a fallback that takes a second. With --public-addrs that fills their address's share.
Promise: docs/gateway.md, "A failure never looks like an empty answer".
Cause: in gateway/fallback_answer.go the TeeReader drops the bytes for which heldBytes finds no room. Decoder.More hides that error,
and judge's next read meets the end of the body, which it takes for an answer without records.
The control has 100 readers.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from clients import *

READERS, SECONDS, NDJSON = 100 if CONTROL else 500, 8, "application/x-ndjson"


def test() -> tuple[bool, str]:
    c, provider, port = Cluster().up(), Key(), PORT + 90
    record = json.dumps({"Schema": "peer", "ID": provider.id, "Addrs": ["/dns4/example.org/tcp/4001"]}).encode() + b"\n"

    class Router(QuietHandler):
        def do_GET(self) -> None:
            time.sleep(1)
            self.reply(200, record, {"Content-Type": NDJSON})

    QuietServer(port, Router).start()
    gateway = start_proxy(c, "gateway", c.take_port(), "--index", c.find_urls[0], "--public-addrs", "--fallback", "http://127.0.0.1:%d" % port)
    end = time.time() + SECONDS

    def read(reader: int) -> list[str]:
        seen = []
        while time.time() < end:
            status, body = fetch(gateway + "/routing/v1/providers/" + cid_of("elsewhere %d" % reader), headers={"Accept": NDJSON}, timeout=20)
            seen.append("error" if status != 200 else "found" if provider.id in body else "nobody")
            time.sleep(0.05)
        return seen

    with ThreadPoolExecutor(READERS) as pool:
        counts = collections.Counter(outcome for seen in pool.map(read, range(READERS)) for outcome in seen)
    if not counts["found"]:
        raise SetupFailed("nothing was found")
    return counts["nobody"] > 0, "the fallback always named a provider, and the gateway answered %s" % dict(counts)


main(test, join_threads=False)
