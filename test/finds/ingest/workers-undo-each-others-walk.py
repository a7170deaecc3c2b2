#!/usr/bin/env python3
"""With two workers, a long chain does not get through a publisher that is down now and then; with one worker it does.

Six publishers, each with 1,800 advertisements, serve 100 requests a second for 3 s and are then down for 6 s, over and over. After an outage
whichever worker notices first takes the chain, starts at the head, and with its first step throws away the other's unfinished walk.
MODE=latency: each request takes 10 ms, but any number are served at once.
CONTROL=1: one of the two workers is stopped. Every chain is then acknowledged in about 80 s."""

from rig import *
import contextlib


def test():
    c, results = Cluster().up(), []
    if CONTROL:
        c["ingest-2"].kill()
        time.sleep(3)

    def publisher(s):
        p, served = s.chain, []
        lock = contextlib.nullcontext() if os.environ.get("MODE") == "latency" else threading.Lock()

        def slow(name, h):
            with lock:
                time.sleep(0.01)
                served.append(name)

        s.hook, began = slow, time.time()
        c.announce(s)
        while time.time() - began < 155 and c.state(p.head) != "acknowledged":
            time.sleep(3)
            s.stop()
            time.sleep(6)
            s.start()
        results.append((c.state(p.head), round(time.time() - began), len(served), len(set(served) - {"head"})))

    servers = [c.serve(Chain()) for _ in range(6)]
    for s in servers:
        for i in range(1800):
            s.chain.ad(b"c", metadata=BITSWAP)
    threads = [threading.Thread(target=publisher, args=(s,)) for s in servers]
    [t.start() for t in threads]
    [t.join() for t in threads]
    if len(results) < 6:
        raise SetupFailed("a publisher failed")
    for r in results:
        print("%s after %d s; %d requests served, for %d of the 1800 advertisements" % r)
    stuck = [r for r in results if r[0] != "acknowledged" and r[2] > 1.5 * 1800]
    return stuck, "%d of 6 chains are not ingested, although they served over 1.5 times the requests needed" % len(stuck)


main(test)
