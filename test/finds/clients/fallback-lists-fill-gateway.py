"""A gateway refuses most of 40 readers of a fallback's long IPNI answers, which 7273c2bc passed on as they came.

Trigger: no fault. 40 readers ask /cid/ at once, and the fallback takes half a second to send each 1 MB.
Promise: docs/gateway.md, "An answer may take a minute and 4 MiB, and 1,024 requests may wait, 512 from one address".
Cause: judgement.records (gateway/fallback_answer.go) decodes an item of MultihashResults whole, and that one item is the whole answer.
Six times its size is held until the last byte has been sent.
The control has 10 readers.
"""

from concurrent.futures import ThreadPoolExecutor

from clients import *

READERS, PART = 10 if CONTROL else 40, 100_000


def test() -> tuple[bool, str]:
    c, port = Cluster().up(), PORT + 90
    record = {"ContextID": "QUFB" * 10, "Metadata": "gBI=", "Provider": {"ID": Key().id, "Addrs": ["/dns4/example.org/tcp/4001"]}}
    answer = json.dumps({"MultihashResults": [{"Multihash": "EiA=", "ProviderResults": [record] * 5000}]}).encode()

    class Router(QuietHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            for start in range(0, len(answer), PART):
                self.wfile.write(answer[start : start + PART])
                time.sleep(0.05)

    QuietServer(port, Router).start()
    gateway = start_proxy(c, "gateway", c.take_port(), "--index", c.find_urls[0], "--fallback", "http://127.0.0.1:%d" % port)
    wait("an answer", lambda: request(gateway + "/cid/" + cid_of("elsewhere")) == (200, answer))
    with ThreadPoolExecutor(READERS) as pool:
        statuses = list(pool.map(lambda i: request(gateway + "/cid/" + cid_of("elsewhere %d" % i))[0], range(READERS)))
    return 429 in statuses, "%d of %d readers got 429" % (statuses.count(429), READERS)


main(test, join_threads=False)
