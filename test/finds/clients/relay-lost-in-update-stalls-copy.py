#!/usr/bin/env python3
"""One of two relays falls silent in the middle of an update of the records, and all the gateway's lookups fail for 20 s beside a sound relay (R13).

Trigger: a gateway with --records-mib and two relays, while a provider publishes. One relay's machine or link is lost, without a reset,
just after the first packet of an update.
CONTROL=1: the relay is lost just before that packet.

Promise: "A reader stops using a relay that has not responded for about 3 s", and "An update of the records also goes to another relay
after 2 s of silence" (docs/relay.md).

Cause: once a response has begun, streamTry.Take (client/relay_tries.go) stops the timer for the next try, and Silent is ignored. So the
only update under way waits out recordsSilence, 30 s, and the copy is of no use after 10. 949f21bb holds.
"""

import threading

from rig import *

private_namespaces()


def serve(c: Cluster, *argv: str) -> int:
    port = c.take_port()
    c.children.append(spawn([HUSHDEX, *argv, "--listen", "127.0.0.1:%d" % port], "%s/%d.log" % (c.root, port)))
    wait(argv[0], lambda: fetch(url(port) + "/ready", timeout=2)[0] == 200)
    return port


def url(port: int) -> str:
    return "http://127.0.0.1:%d" % port


def lose_at_first_full_packet(c: Cluster, port: int) -> None:
    rules = "tcp sport @gone drop; tcp dport @gone drop; tcp sport %d meta length 1500 add @gone { tcp sport } %s" % (port, "drop" if CONTROL else "accept")
    c.nft("table inet lose { set gone { type inet_service; flags dynamic; }; chain out { type filter hook output priority 0; %s; }; }" % rules)


def scenario() -> tuple[bool, str]:
    c = Cluster()
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    c.plan(cache=64, patience=90, own_gids=True)
    front = c.add("front", ["--cache-mib", "32"], name="front-1")
    c.start().await_healthy()
    content = cids("site", 2000)
    c.publish_cids("site", content)
    stop = threading.Event()

    def publish() -> None:
        while not stop.wait(0.3):
            name = str(time.time_ns())
            addrs = ["--addr=/dns4/%s-%d.a-rather-long-name-of-a-region.example.org/tcp/4001" % (name, i) for i in range(40)]
            c.publish_cids(name, cids(name, 3), provider="busy", flags=addrs, check=False)  # so that an update takes several packets

    threading.Thread(target=publish, daemon=True).start()
    sound, doomed = (serve(c, "relay", "--index", front.url) for _ in range(2))
    gateway = url(serve(c, "gateway", "--relay", url(sound), "--relay", url(doomed), "--records-mib", "64")) + "/routing/v1/providers/"
    time.sleep(12)
    if any(fetch(gateway + name, timeout=2)[0] != 200 for name in content[:20]):
        raise SetupFailed("a lookup failed before the fault")
    lose_at_first_full_packet(c, doomed)
    wait("an update through that relay", lambda: b"elements" in subprocess.check_output("nft list set inet lose gone".split()))
    began, failed, asked = time.time(), [], 0
    time.sleep(5)
    while (at := time.time() - began) < 36:
        status, body = fetch(gateway + content[asked := asked + 1], timeout=10)
        if status != 200:
            failed.append((at, body.strip()))
        time.sleep(0.1)
    stop.set()
    if not failed:
        return False, "all %d lookups were answered" % asked
    return len(failed) > 3, "%d of %d lookups failed, from %.0f to %.0f s after the fault: %s" % (len(failed), asked, failed[0][0], *failed[-1])


main(scenario)
