#!/usr/bin/env python3
"""Wrong hints, forks, moves, rate limits and a worker's death, each in the middle of a parallel walk. They may cost time, and nothing else."""

import random

from batches import Refusals, offer_batches
from cases import *

TRIP = 0.04


def far(server: Server, then=lambda name, handler: False, batches: bool = False) -> Server:
    server.hook = lambda name, handler: not isinstance(handler, Refusals) and (time.sleep(TRIP) or then(name, handler))
    if batches:
        offer_batches(server)
    return server


def uploads(p: Provider, count: int, prefix: str = "u") -> tuple[list[Cid], list[str]]:
    """Returns advertisements of which every third removes the one before, and the labels that stay. None is served until it is released."""
    p.server.frozen_head = p.server.frozen_head or p.chain.signed_head()
    ads = [p.remove("%s%d" % (prefix, i - 1)) if i % 3 == 2 else p.add("%s%d" % (prefix, i)) for i in range(count)]
    return ads, ["%s%d" % (prefix, i) for i in range(0, count, 3)]


def begin(c: Cluster) -> Provider:
    p = Provider(c)
    p.add("first"), p.publish()
    return p


def release(p: Provider, ads: list[Cid], beside=lambda: None) -> None:
    for ad in ads[9::10]:
        p.server.frozen_head = p.chain.signed_head(ad)
        beside()
        p.c.announce(p.server, ad)


def ends_with(p: Provider, labels: list[str], seconds: float = 60) -> None:
    p.awaits(p.chain.head, seconds=seconds)
    p.shows(" ".join(["first", *labels]))
    status = lambda: p.c.chain_status(p.chain)
    expect(lambda: status().get("State") == "idle" and not status().get("Lag"), status, 10)


def with_batches(c: Cluster, answer) -> None:
    """Runs a backlog from a publisher that answers each request for a batch with answer(handler, proper)."""
    p = begin(c)
    ads, labels = uploads(p, 150)
    proper = far(p.server, batches=True).hook
    p.server.hook = lambda name, handler: answer(handler, lambda: proper(name, handler)) if name == "batch" else proper(name, handler)
    release(p, ads[-10:])
    ends_with(p, labels)


def batches_hang(c: Cluster) -> None:
    with_batches(c, lambda handler, proper: time.sleep(100) or True)


def batches_fail(c: Cluster) -> None:
    with_batches(c, lambda handler, proper: handler.answer(random.choice([204, 301, 400, 404, 429, 500, 503])))


def batches_are_noise(c: Cluster) -> None:
    with_batches(c, lambda handler, proper: handler.answer(200, random.choice([b"", b"\xff" * 9, bytes(1 << 20), random.randbytes(3 << 20)])))


def batches_never_end(c: Cluster) -> None:
    def drip(handler, proper) -> bool:
        handler.send_response(200), handler.end_headers()
        for _ in range(1000):
            handler.wfile.write(bytes(20_000)), handler.wfile.flush(), time.sleep(0.5)
        return True

    with_batches(c, drip)


def batches_are_for_other_requests(c: Cluster) -> None:
    paths = []

    def mix(handler, proper) -> bool:
        paths.append(handler.path)
        handler.path = random.choice(paths)
        return proper()

    with_batches(c, mix)


def with_wrong_announces(c: Cluster, code: int) -> None:
    """A stranger announces CIDs that the publisher answers with code. One round trip for each advertisement would take 24 s."""
    p = begin(c)
    ads, labels = uploads(p, 600)
    far(p.server, lambda name, handler: name != "head" and name not in p.chain.blocks and (handler.answer(code) if code else time.sleep(100)))
    release(p, ads, lambda: [c.announce(p.server, Cid(b"\x01\x71" + mh(os.urandom(8)))) for _ in range(2)])
    ends_with(p, labels, 40)


def wrong_announces_get_404(c: Cluster) -> None:
    with_wrong_announces(c, 404)


def wrong_announces_get_500(c: Cluster) -> None:
    with_wrong_announces(c, 500)


def wrong_announces_get_503(c: Cluster) -> None:
    with_wrong_announces(c, 503)


def wrong_announces_hang(c: Cluster) -> None:
    with_wrong_announces(c, 0)


def announces_of_a_branch_that_is_never_signed(c: Cluster) -> None:
    p = begin(c)
    base = p.chain.head
    unsigned, _ = uploads(p, 150, "never")
    unsigned.append(p.remove("first"))
    p.chain.head = base
    ads, labels = uploads(p, 150)
    far(p.server)
    with p.throughout(always="first", never="never0 never147"):
        release(p, ads, lambda: c.announce(p.server, unsigned.pop()))
        ends_with(p, labels)


def a_fork_from_below_the_walk(c: Cluster) -> None:
    """The abandoned branch only removes what was never added, so it does not matter how much of it is applied."""
    p = begin(c)
    ads, labels = uploads(p, 90)
    abandoned = [p.remove("none%d" % i) for i in range(200)]
    p.chain.head = ads[-1]
    branch, more = uploads(p, 150, "b")
    far(p.server)
    release(p, ads + abandoned)
    p.server.missing |= set(map(str, abandoned))
    release(p, branch)
    ends_with(p, labels + more)


def with_move(c: Cluster, leave) -> None:
    p = begin(c)
    ads, labels = uploads(p, 300)
    old = far(p.server)
    release(p, ads[:200])
    leave(old)
    p.server = far(c.serve(p.chain), batches=True)
    release(p, ads[200:])
    ends_with(p, labels)


def a_move_from_an_address_that_stops(c: Cluster) -> None:
    with_move(c, Server.stop)


def a_move_from_an_address_that_keeps_only_its_head(c: Cluster) -> None:
    with_move(c, lambda old: old.missing.update(old.chain.blocks))


def heads_that_go_back_and_forth(c: Cluster) -> None:
    p = begin(c)
    ads, labels = uploads(p, 300)
    stale = [p.chain.signed_head(ad) for ad in ads[:100:20]]
    far(p.server, lambda name, handler: name == "head" and stale and random.random() < 0.5 and handler.answer(200, random.choice(stale)))
    release(p, ads[100:])
    p.awaits(ads[-1])
    stale.clear()
    c.announce(p.server)
    ends_with(p, labels)


def a_rate_limit(c: Cluster) -> None:
    p, served, refused = begin(c), [], []
    ads, labels = uploads(p, 300)

    def limit(name: str, handler) -> bool:
        over = len(served) >= 40 and time.time() - served[-40] < 1
        (refused if over else served).append(time.time())
        return over and handler.answer(429)

    far(p.server, limit)
    release(p, ads)
    ends_with(p, labels)
    expect(lambda: len(refused) < len(served), "%d requests were served, and %d refused" % (len(served), len(refused)))


def workers_die(c: Cluster) -> None:
    p = begin(c)
    ads, labels = uploads(p, 600)
    far(p.server)
    for i in range(6):
        release(p, ads[100 * i : 100 * i + 100])
        time.sleep(i * 0.3)
        for name in c.named("ingest")[: 1 + i % 2]:
            c[name].kill(), c[name].start()
    ends_with(p, labels)


run_cases(
    [
        batches_hang,
        batches_fail,
        batches_are_noise,
        batches_never_end,
        batches_are_for_other_requests,
        wrong_announces_get_404,
        wrong_announces_get_500,
        wrong_announces_get_503,
        wrong_announces_hang,
        announces_of_a_branch_that_is_never_signed,
        a_fork_from_below_the_walk,
        a_move_from_an_address_that_stops,
        a_move_from_an_address_that_keeps_only_its_head,
        heads_that_go_back_and_forth,
        a_rate_limit,
    ],
    alone=[workers_die],
)
