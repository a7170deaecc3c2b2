#!/usr/bin/env python3
"""One of two workers has a slow disk: each fsync takes 4 s, and succeeds. The heartbeat writes the worker's notes itself, gives
up after 3 s, and tries again for ever. So the worker leaves and rejoins the roster every 4 s, and each time takes its
chains from the sound worker, whose walks start again. Chains that take longer than that to walk are never acknowledged.
CONTROL=1: each fsync takes 0.1 s. DELAY gives the seconds, and SLOW=2 slows both workers."""

from rig import *

ADS = 600


def test():
    chains = [Chain(Key("slow-sync-%d" % k)) for k in range(6)]
    for k, chain in enumerate(chains):
        for i in range(ADS):
            chain.ad(b"c%d" % i, hashes("%d-%d" % (k, i), 2))
    c = Cluster().up()
    delay = 0.1 if CONTROL else float(os.environ.get("DELAY", "4"))
    inject = "inject=fsync,fdatasync:delay_enter=%d" % (delay * 1e6)
    for name in c.named("ingest")[: int(os.environ.get("SLOW", "1"))]:
        c[name].kill()
        c[name].argv[:0] = ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", inject]
        c[name].start()
    time.sleep(4)
    for chain in chains:
        server = c.serve(chain)
        server.hook = lambda *_: time.sleep(0.02)  # a round trip
        c.announce(server)

    def stuck():
        return [chain for chain in chains if c.state(chain.head) != "acknowledged"]

    began = time.time()
    until(lambda: not stuck(), 75, 1)
    for server in c.servers:
        print(c.state(server.chain.head), "after", server.requests, "requests;", 2 * ADS, "are needed", c.chain_status(server.chain).get("Reason", ""))
    changes = open(c[c.named("ingest")[-1]].log).read().count("sharing publishers")
    left = len(stuck())
    return left, "%d of 6 chains are not acknowledged after %d s; the roster changed %d times" % (left, time.time() - began, changes)


main(test)
