#!/usr/bin/env python3
"""The log that was kept for a degraded group fills the members' disks, and is not trimmed when the group is back. Ingestion stays stopped (C11, C19, C24).

Trigger: two nodes of one group are down, until the log has left the members under a sixteenth of their disks and additions wait. Then
the two nodes return and catch up. Nothing needs the log now, but it stays, and so does the wait.
MODE=busy: the free space has fallen to under half of that, and a provider keeps announcing. That does not end it either.
CONTROL=1: the same, and then an unrelated operator command, which ends the wait at once.

Cause: only a Publication moves the log's start (oldestNeeded in catalog/publish), and a round needs a new step. lacksDisk
(catalog/admission) holds back the steps for lack of the space that the trim would free.
"""

import random

from rig import *

private_namespaces()
MIB, BUSY = 1024, os.environ.get("MODE") == "busy"
# The ledger's upkeep makes one more step up to two minutes after the last change, which ends the wait if the group is back by then.
OUTAGE = int(os.environ.get("OUTAGE", "135"))


def leave_free(p: Process, mib: int) -> None:
    """Fills a member's disk with another file, until so much is left."""
    size = shutil.disk_usage(p.dir).free - (mib << 20)
    if size > 0:
        subprocess.run(["fallocate", "-l", str(size), os.path.join(os.path.dirname(p.dir), "other-%d" % mib)], check=True)


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(nodes=6, member_flags=["--format", "ipni", "--log-retention", "16"], cache=64, patience=90, own_gids=True)
    for p in c.members:
        c.small_disk(p, MIB)
        p.dir += "/member"
    c.start().await_healthy()
    for p in c.members:
        leave_free(p, MIB // 16 + 100)
    chain, rng = Chain(), random.Random(1)
    server = Server(chain, c.take_port())

    def publish(count: int) -> None:
        chain.ad(rng.randbytes(64), [b"\x12\x20" + rng.randbytes(32) for _ in range(count)])
        request(c.workers[0].url + "/announce", *json_announce(chain.head, server.multiaddr()), timeout=1)

    def acknowledged(ad: object) -> bool:
        return '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (c.workers[0].url, ad), timeout=2)[1]

    def free() -> list[int]:
        return [shutil.disk_usage(p.dir).free >> 20 for p in c.members]

    names = [n["name"] for n in c.status()["map"]["groups"][1]["nodes"]][:2]
    down = [p for p in c.nodes if p.name in names]
    for p in down:
        p.kill()
    for _ in range(14):
        publish(100_000)
    last = chain.head
    if not until(lambda: "nearly full" in str(c.problems()), 90, 1):
        raise SetupFailed("additions do not wait, with %s MiB free: %s" % (free(), c.admin("status", check=False).text))
    time.sleep(OUTAGE)
    for p in c.members if BUSY else []:
        leave_free(p, MIB // 32 - 8)
    time.sleep(2)
    for p in down:
        p.start()
    wait("the group to be whole", lambda: all(p.ready() for p in down) and "degraded" not in str(c.problems()), 60, 1)
    say("the group is whole again; the members have", free(), "MiB free")
    if CONTROL:
        c.admin("content", "deny", cids("unrelated", 1)[0])
    began = time.time()
    resumed = until(lambda: BUSY and publish(1) or acknowledged(last), int(os.environ.get("WATCH", "75")), 1)
    say("status:", *c.problems() or ["Healthy"])
    return not resumed, "after %.0f s the members have %s MiB free, and ingestion %s" % (time.time() - began, free(), "goes on" if resumed else "still waits")


main(scenario)
