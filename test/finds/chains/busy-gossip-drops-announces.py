#!/usr/bin/env python3
"""While one publisher gossips a burst of announces, the workers drop those of others, which are then never read.

Trigger: no fault. One publisher gossips RATE announces a second for 6 s, as one does that announces each advertisement of an import.
Meanwhile six publishers that have moved each gossip one announce, for a removal. With MODE=outage there is no burst, and the catalog is down for 15 s.

Promise (P1, P13): stock publishers work over gossipsub, and a move needs only an announce.

Cause: Network.Gossip (ingest/fetch/gossip.go) delivers one announce at a time, each with a commit in the catalog, and the subscription holds 32.
What is dropped is "left for polling to find", but no poll finds a new publisher or a new address. Worker.Gossip also drops one that the catalog fails.

CONTROL=1 has the burst, or the outage, end first. Needs Go and SRC.
"""

from p2p import *

RATE, MODE = int(os.environ.get("RATE", "400")), os.environ.get("MODE", "burst")


def test() -> tuple[bool, str]:
    c = Cluster().up()
    busy, *movers = bridges = [Bridge(c, seeded_chain()) for _ in range(7)]
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "2s", *[word for b in bridges for word in ("--gossip-peer", b.listen + "/p2p/" + b.chain.id)])
    wait("the workers in the topic", lambda: all(b.gossip() == 2 for b in bridges), 30, 0.05)
    for b in movers:
        old = c.serve(b.chain)
        b.chain.ad(b"site", hashes(b.chain.id, 5))
        c.publish(old)
        old.stop()
        b.chain.ad(b"site", remove=True)
    ads = [busy.chain.ad(b"%d" % i, hashes(str(i), 1)) for i in range(6 * RATE * (MODE == "burst"))]

    def burst() -> None:
        began = time.time()
        for i, ad in enumerate(ads):
            time.sleep(max(began + i / RATE - time.time(), 0))
            busy.gossip(ad)

    def outage() -> None:
        for member in c.members:
            member.kill()
        time.sleep(15)
        for member in c.members:
            member.start()

    trigger = threading.Thread(target=burst if MODE == "burst" else outage, daemon=True)
    trigger.start()
    if CONTROL:
        trigger.join()
    time.sleep(10 if CONTROL else 2)
    for b in movers:
        wait("both workers in the topic", lambda: b.gossip(b.chain.head) == 2, 0)
        time.sleep(0.5)
    trigger.join()
    until(lambda: all(c.state(b.chain.head) == "acknowledged" for b in movers), 40, 1)
    lost = [c.state(b.chain.head) for b in movers if c.found(hashes(b.chain.id, 5), b.chain.id)]
    return bool(lost), "40 s and 20 polls later, %d of %d publishers still show what they removed; the removals are %s" % (len(lost), len(movers), lost)


main(test)
