#!/usr/bin/env python3
"""On an open index, N publishers each name one chunk whose Next is an inline link of 3.5 MB, which is stored in the chain's row.
Catalog members under a cap of 1 GiB (RLIMIT_DATA, with GOMEMLIMIT=500MiB) then run out of memory.
MODE=sweep (default): the rows are written without a cap; then the workers are stopped, and the members restarted under it and left alone.
MODE=load: the cap holds from the start. It needs 5 GB of memory and 4 GB of disk. CONTROL=1: the links have 200 bytes."""

import resource
from rig import *

CAP, os.environ["GOMEMLIMIT"] = 1 << 30, "500MiB"
N, MODE = int(os.environ.get("N", "150")), os.environ.get("MODE", "sweep")


def test():
    c = Cluster().up()
    members = c.named("catalog")

    def cap(n):
        resource.prlimit(c[n].pid, resource.RLIMIT_DATA, (CAP, CAP))

    def mib(n, field="VmRSS"):
        try:
            return [int(l.split()[1]) >> 10 for l in open("/proc/%d/status" % c[n].pid) if l.startswith(field)][0]
        except (OSError, IndexError):
            return 0

    def dead():
        if sum(map(mib, c.named())) > 5500:
            raise SetupFailed("the cluster passed 5.5 GB")
        return [n for n in members if not c[n].running()]

    for n in members * (MODE == "load"):
        cap(n)
    shared = Chain()
    chunk = shared.put({"Entries": hashes("h", 1), "Next": Cid(b"\x01\x71\x00" + lp(os.urandom(200 if CONTROL else 3500000)))})
    s, chains, began = c.serve(shared), {}, time.time()

    class Under:  # one server for all: the publisher's number is its /http-path
        def __init__(self, ch, i):
            self.chain, self.path = ch, b"ipni/v1/ad/%d" % i

        def multiaddr(self):
            return s.multiaddr()[:10] + b"\xe1\x03" + lp(self.path) + b"\xa5\x03" + lp(self.chain.key.raw_id)

    s.hook = lambda name, h: name == "head" and h.answer(200, chains[int(h.path.split("/")[4])])
    for i in range(N):
        ch = Chain()
        ch.blocks = shared.blocks
        ch.ad(b"c", chunk)
        chains[i] = ch.signed_head()
        c.announce(Under(ch, i))
        wait("the first piece", lambda: dead() or c.worker_json("/providers/" + ch.id), 30, 0.05)
        if dead():
            break
        if i % 50 == 49:
            print(i + 1, "publishers after %.0f s;" % (time.time() - began), {n: mib(n) for n in members + c.named("ingest")}, flush=True)
    if MODE != "load":
        for n in c.named("ingest") + members:
            c[n].kill()  # from here on, no publisher is read
        for n in members:
            c[n].start()
        time.sleep(8)
        [cap(n) for n in members]
        print("at rest:", {n: (mib(n), mib(n, "VmHWM")) for n in members}, flush=True)
        until(dead, 150, 0.2)
    time.sleep(3)
    gone = dead()
    print("after %.0f s, peaks:" % (time.time() - began), {n: mib(n, "VmHWM") for n in members})
    for n in gone:
        log = open(c[n].log, errors="replace").read()
        at = max(log.find("out of memory"), log.find("cannot allocate"))
        print(
            n,
            "-",
            log[at : at + 22].split("\n")[0] if at >= 0 else log[-300:],
            "- in the sweep" * ("(*tx).sweep" in log),
            "- in a query" * ("Ledger.Query" in log),
        )
    again = []
    for _ in range(2 * (len(gone) == 3)):
        for n in members:
            c[n].kill()
            c[n].start()
            cap(n)
        until(lambda: len(dead()) == 3, 25, 0.2)
        again.append(len(dead()))
    return gone, "%d of 3 members ended after %d publishers%s" % (len(gone), i + 1, "; after restarts, %s ended again" % again if again else "")


main(test)
