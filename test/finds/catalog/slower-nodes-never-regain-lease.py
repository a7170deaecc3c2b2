#!/usr/bin/env python3
"""After a short outage, nodes that are slower than the rest get no lease for as long as advertisements keep coming (C11, C16, C9, C21).

Trigger: a provider publishes 20 small advertisements a second. In one group of two, a sync takes DELAY (0.5) s, which the cluster
bears: all is answered and acknowledged. That group's processes are paused for 4 s. From then on all its lookups are refused, and
nothing in the whole index is acknowledged, although its nodes are up, complete and under a second behind. A lull ends it.
MODE=restart: only one node is slow, and it is restarted with SIGTERM, as in an upgrade. It is never ready again.
MODE=region: no slow disk and no fault. Zone c, with one member, is RTT (0.25) s from the other two. Its nodes are restarted, as in an upgrade.
CONTROL=1: the same pause or restart, with equally slow disks in every node, or with no distance.

Cause: decideLease (catalog/nodes.go) gives no lease to a node that is Behind, that is, lacks the last proposed position. Rounds wait
neither for a node without a lease nor for an unserved group, and start every 125 ms. So a node that needs longer than that to fetch,
sync and report a target is always one round late. Nothing holds a round back to let it in.
"""

import threading

from rig import *
from regions import move_away

private_namespaces()
RTT = 0 if CONTROL else float(os.environ.get("RTT", "0.25"))
MODE, DELAY, WATCH = os.environ.get("MODE", "pause"), float(os.environ.get("DELAY", "0.5")), int(os.environ.get("WATCH", "45"))


def start_slowly(p: Process) -> None:
    """Starts a node on a disk whose syncs take DELAY."""
    inject = "inject=fsync,fdatasync:delay_enter=%d" % (DELAY * 1e6)
    strace = ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", inject]
    p.child = spawn([*strace, *p.command()], p.log)


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(nodes=6, cache=64, patience=90, own_gids=True)
    if MODE == "region":
        move_away(c, [c.members[2], *c.nodes[2::3]], RTT)
    c.start().await_healthy()
    if MODE == "region":
        wait("a central member to lead", lambda: c.leader() is not c.members[2], 90, 1)
    named = {p.name: p for p in c.nodes}
    group = [named[n["name"]] for n in c.status()["map"]["groups"][1]["nodes"]]
    victims = {"pause": group, "restart": group[2:], "region": c.nodes[2::3]}[MODE]
    for p in [] if MODE == "region" else c.nodes if CONTROL else victims:
        p.stop()
        start_slowly(p)
        wait("a node to start", p.ready)
    wait("a healthy cluster", c.healthy)
    content = cids("content", 200)
    c.publish_cids("content", content + cids("more", 5000))

    chain, ads, done = Chain(), [], threading.Event()
    server = Server(chain, c.take_port())

    def publish() -> None:
        while not done.wait(0.05):
            ads.append(chain.ad(b"%d" % len(ads), hashes(str(len(ads)), 5)))
            request(c.workers[0].url + "/announce", *json_announce(chain.head, server.multiaddr()))

    def acknowledged(ad: object) -> bool:
        return '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (c.workers[0].url, ad), timeout=2)[1]

    def recovers(seconds: float) -> bool:
        ad = ads[-1]
        return until(lambda: all(p.ready() for p in c.nodes) and acknowledged(ad), seconds, 0.2)

    threading.Thread(target=publish, daemon=True).start()
    time.sleep(5)
    if not recovers(5) or c.tally(content) != (200, 0, 0):
        raise SetupFailed("the slow disks alone are too much")
    if MODE == "pause":
        for number in signal.SIGSTOP, signal.SIGCONT:
            for p in victims:
                p.signal(number)
            time.sleep(4 * (number == signal.SIGSTOP))
    else:
        for p in victims:
            p.stop()
        for p in victims:
            (Process.start if MODE == "region" else start_slowly)(p)
    began = time.time()
    if recovers(WATCH):
        return False, "every node is ready, and acknowledgements go on, after %.1f s" % (time.time() - began)
    say("status:", *c.problems() or ["Healthy"])
    waiting, unready, refused = sum(not acknowledged(ad) for ad in ads[::20]) * 20, [p.name for p in c.nodes if not p.ready()], c.tally(content)[2]
    say("/ready of", victims[0].name, "says:", victims[0].why())
    done.set()
    lull = time.time()
    say("once the provider stops, it recovers:", recovers(20), "after %.1f s" % (time.time() - lull))
    return True, "after %d s, %s are not ready, %d of 200 lookups fail, and about %d advertisements wait" % (WATCH, unready, refused, waiting)


main(scenario)
