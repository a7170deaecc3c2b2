"""A few addresses that ask for /metadata past the cap shut out every other reader without a key.

Trigger: in format ipni, with a cap of 100 for readers without a key, ADDRESSES (16) each keep 16 requests for /metadata under way.
A light reader at another address makes 5 private lookups a second.
Promise: docs/readers.md, readers without a key are served "under one cap that they share fairly".
Cause: access/account.go, withinCap. A fraction counts as a token, so the bucket runs dry when several addresses draw on it. A refused /metadata then
sets yielding[nil], which turns away all new lookups for half a second, and is renewed for as long as any waits.
The control floods with /encrypted/multihash.
"""

import threading

from rig import *

ADDRESSES, CAP = int(os.environ.get("ADDRESSES", "16")), int(os.environ.get("CAP", "100"))


def ask(port: int, source: str, path: str, body: bytes | None = None) -> int:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=70, source_address=(source, 0))
    try:
        connection.request("POST" if body else "GET", path, body)
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()


def test() -> tuple[bool, str]:
    c, chain, content = Cluster().plan(member_flags=["--format", "ipni"]).start().await_healthy(), Chain(), hashes("site", 5)
    chain.ad(b"site", content)
    c.publish(c.serve(chain))
    c.admin("reader", "keyless", "allow", "--cap", str(CAP))
    port, done = c.nodes[0].port, threading.Event()
    path = "/metadata/" + b58(hashlib.sha256(chain.key.raw_id + b"site").digest())
    if CONTROL:
        path = "/encrypted/multihash/" + b58(b"\x56\x20" + hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0") + content[0]).digest())

    def flood(source: str) -> None:
        while not done.wait(0.1):
            ask(port, source, path)

    for i in range(ADDRESSES * 16):
        threading.Thread(target=flood, args=("127.0.1.%d" % (i % ADDRESSES + 1),), daemon=True).start()
    time.sleep(4)
    refused = 0
    for _ in range(50):
        time.sleep(0.2)
        refused += ask(port, "127.0.0.3", "/hushdex/v1/lookup", b"\x01\x01\x20" + os.urandom(4)) != 200
    done.set()
    return refused > 25, "%d of a light reader's 50 lookups were refused" % refused


main(test)
