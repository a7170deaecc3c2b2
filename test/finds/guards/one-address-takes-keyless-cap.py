#!/usr/bin/env python3
# Shows that one address can use up the cap of all readers without a key. MODE is batches (the default), where it asks the same node as
# a light reader with 1,024 lookups in a request, or elsewhere, where it asks another node with 16. CONTROL=1 leaves the flood out.
import threading

from rig import *

BATCHES = os.environ.get("MODE", "batches") == "batches"
CAP = 100


def ask(node, source, lookups):
    count = bytes([lookups]) if lookups < 128 else bytes([lookups & 127 | 128, lookups >> 7])
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=10, source_address=(source, 0))
    connection.request("POST", "/hushdex/v1/lookup", b"\x01" + count + b"".join(b"\x20" + os.urandom(4) for _ in range(lookups)))
    response = connection.getresponse()
    response.read()
    connection.close()
    return response.status


def test():
    c = Cluster().plan(cache=64, patience=90).start().await_healthy()
    c.publish_cids("site", cids("a", 100))
    c.admin("reader", "keyless", "allow", "--cap", str(CAP))
    done = threading.Event()

    def flood():
        while not CONTROL and not done.wait(0.002):
            ask(c.nodes[0 if BATCHES else 1], "127.0.0.2", 1024 if BATCHES else 16)

    def answered():
        keyless = json.loads(c.admin("reader", "list", "--json").text)["keyless"]
        return keyless["lookups"] - keyless["refused_over_cap"], time.time()

    threading.Thread(target=flood, daemon=True).start()
    time.sleep(4)
    before, began = answered()
    statuses = [time.sleep(0.2) or ask(c.nodes[0], "127.0.0.3", 1) for _ in range(60)]
    after, ended = answered()
    done.set()
    refused, rate = len(statuses) - statuses.count(200), (after - before) / (ended - began)
    return refused > 0 or rate > 2 * CAP, "%d of a light reader's 60 lookups were refused, and all readers had %d a second under a cap of %d" % (
        refused,
        rate,
        CAP,
    )


main(test)
