#!/usr/bin/env python3
"""A HAMT never gets through a publisher that allows 60 requests in 15 s, although the worker obeys Retry-After.

The HAMT has 101 nodes, so two windows would do. The worker reads 64 nodes as one piece and throws them all away when one gets
429 with a pause of over 10 s. In every window it fetches the same first nodes again.
CONTROL=1: the same hashes in a list of 101 chunks, under the same limit."""

from rig import *


def test():
    c, p = Cluster().up(), Chain()
    s, hs, lock = c.serve(p), hashes("h", 303), threading.Lock()

    def node(keys, children=()):
        return [b"\xff", [[[h, True] for h in keys], *children]]

    root = (
        p.chunks(hs, 3) if CONTROL else p.put({"hashAlg": 0x22, "bucketSize": 3, "hamt": node(hs[:3], [p.put(node(hs[i : i + 3])) for i in range(3, 303, 3)])})
    )
    ad, window, served = p.ad(b"c", root), {"ends": 0, "left": 0}, []

    def limit(name, h):
        with lock:
            if time.time() >= window["ends"]:
                window.update(ends=time.time() + 15, left=60)
            window["left"] -= 1
            if window["left"] >= 0:
                return served.append(name)
        h.send_response(429)
        h.send_header("Retry-After", str(int(window["ends"] - time.time()) + 1))
        h.send_header("Content-Length", "0")
        h.end_headers()
        return True

    s.hook = limit
    began = time.time()
    c.announce(s)
    done = until(lambda: c.state(ad) == "acknowledged", 150, 0.5)
    return not done, "after %d s the advertisement is %s; %d requests were served, for %d different blocks; %d of 303 hashes are found" % (
        time.time() - began,
        c.state(ad),
        len(served),
        len(set(served) - {"head"}),
        c.found(hs, p.id),
    )


main(test)
