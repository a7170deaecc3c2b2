#!/usr/bin/env python3
"""One stranger with no key takes all 96 places of a worker's budget for bodies. For each of 210 healthy providers it announces three addresses on its one
server, which replay old signed heads and answer for a block with a large body that drips. Another provider, for which it announced nothing,
then publishes five usual chunks, and is not acknowledged. CONTROL=1: the dripping bodies stay under 64 KiB, so they take no place."""

from rig import *

N, HEADS = int(os.environ.get("N", "210")), 3
heads = {}


class Stranger(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *a):
        pass

    def do_GET(self):
        parts = self.path.split("?")[0].split("/")
        body = heads[parts[1]] if parts[-1] == "head" else None
        self.send_response(200)
        self.send_header("Content-Length", str(len(body) if body else 1 << 20))
        self.end_headers()
        if body:
            return self.wfile.write(body)
        self.wfile.write(bytes(0 if CONTROL else 70_000))
        for _ in range(3 if CONTROL else 8):
            time.sleep(8)
            self.wfile.write(bytes(17_000))
        time.sleep(30)
        self.close_connection = True


class Quiet(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def handle_error(self, *a):
        pass


def test():
    c = Cluster().up()
    for n in c.named("ingest")[1:]:
        c[n].kill()
    threading.Thread(target=Quiet(("127.0.0.1", PORT + 29), Stranger).serve_forever, daemon=True).start()
    chains, victim = [Chain() for _ in range(N)], Chain()
    for i, p in enumerate(chains):
        for j in range(HEADS):
            heads["%d-%d" % (i, j)] = p.signed_head(p.ad(b"c%d" % j, hashes("%d-%d" % (i, j), 1)))
        p.ad(b"last", hashes("%d" % i, 1))
        c.announce(c.serve(p))
    for p in chains:
        c.await_state(p.head)
    victim.ad(b"first", hashes("first", 1))
    s, hs = c.serve(victim), hashes("victim", 5 * 16384)
    c.publish(s)
    for i, p in enumerate(chains):
        at = b"\x04\x7f\0\0\x01\x06" + (PORT + 29).to_bytes(2, "big") + b"\xe0\x03" + varint(481)
        addrs = [b64(at + lp(b"%d-%d" % (i, j)) + b"\xa5\x03" + lp(p.key.raw_id)) for j in range(HEADS)]
        body = json.dumps({"Cid": {"/": str(p.head)}, "Addrs": addrs}).encode()
        wait("announce", lambda: c.ask_worker("/announce", body, "PUT", {"Content-Type": "application/json"})[0] == 204, 30, 0.05)
    time.sleep(5)
    ad, began = victim.ad(b"big", hs), time.time()
    c.announce(s)
    until(lambda: c.state(ad) == "acknowledged", 90, 0.2)
    took, got = time.time() - began, c.found(hs[::1000], victim.id)
    print(c.chain_status(victim))
    return took > 20, "after %.1f s the other provider's advertisement is %s, with %d of 82 sampled hashes found" % (took, c.state(ad), got)


main(test)
