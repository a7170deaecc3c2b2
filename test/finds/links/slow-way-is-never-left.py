#!/usr/bin/env python3
"""One slow link must not set the pace while a way at full speed exists.

Trigger: one link passes only MBIT (1) Mbit/s, or loses LOSS percent of its packets instead. All others are sound. CONTROL=1 harms none. MODE says which link:
  follower  all that a follower sends, during a bulk load
  worker    what the only worker sends to the leader, during a bulk load
  workers   what one of two workers sends to any member, during a bulk load of eight chains
  source    all that a node sends, while an empty node of its group refills
  leader    what the leader sends to the other members, during a bulk load; try MBIT=2.5
  second    the same, after the leader before it has given way for such a link, which has healed
Promises: docs/promises.md, "A minority of failures stops nothing" (C9); docs/catalog.md, "What needs no operator" (C22); docs/architecture.md, "Repair and moves" (C17).
Cause: only silence times a request out (loop.Wait), so a transfer that moves at any rate keeps its peer, and so does the next one.
For a leader, see busyBulk and lenientFor in internal/catalog/raftlog/bulk.go.
"""

from kit import *

MODE, MBIT, LOSS = os.environ.get("MODE", "follower"), float(os.environ.get("MBIT", "1")), int(os.environ.get("LOSS", "0"))
ADS, HASHES, ENTRY_BYTES, LIMIT = 16, 50_000, 30, 45


def slow_down(c: Cluster, match: str) -> None:
    harm = "numgen random mod 100 < %d drop" % LOSS if LOSS else 'meta priority set "1:2"'
    if not CONTROL:
        c.nft("table inet slow { chain out { type filter hook postrouting priority 0; %s %s; }; }" % (match, harm))


def small_ad(c: Cluster, size: int) -> None:
    server = c.serve(Chain())
    server.chain.ad(b"first", hashes(server.chain.id, size))
    c.publish(server)


def busy_feeder(c: Cluster) -> Process | None:
    """Returns a follower that feeds two nodes. Each picks its feeder by chance, so without one it restarts them."""
    sent = lambda m: float(re.search(r"^hushdex_mesh_bytes_total.*sent.* (.*)", m.get("/metrics")[1], re.MULTILINE)[1])
    leader = c.leader()
    before = {m: sent(m) for m in c.members if m is not leader}
    small_ad(c, 20_000)
    for m, earlier in before.items():
        if sent(m) - earlier > 1.5 * 20_000 * ENTRY_BYTES:
            return m
    c.stop(c.nodes, signal.SIGKILL)
    c.start(c.nodes).await_healthy()
    return None


def trim_log(c: Cluster) -> None:
    for node in c.nodes:
        node.stop()
        wait("the node", node.start().ready)
    wait("a trimmed log", lambda: small_ad(c, 1) or all(m.metric("hushdex_catalog_log_bytes") < 4e6 for m in c.members), 120, 1)
    c.stop(c.members)  # They also have the last changes in memory.
    c.start(c.members).await_healthy()


def test() -> tuple[bool, str]:
    private_namespaces()
    sh(*"ip link set lo mtu 1500 gso_max_size 1500".split())
    sh(*"tc qdisc add dev lo root handle 1: htb".split())
    sh(*"tc class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 1500".split())
    sh(*("tc qdisc add dev lo parent 1:2 handle 2: tbf rate %dkbit burst 4k latency 100ms" % (MBIT * 1000)).split())
    c = Cluster().plan(workers=1 + (MODE == "workers"), member_flags=["--log-retention", "2"] * (MODE == "source"), own_gids=True).start().await_healthy()
    servers = [c.serve(Chain()) for _ in range(8 if MODE == "workers" else 1)]
    for i in range(ADS):
        servers[i % len(servers)].chain.ad(b"%d" % i, hashes(str(i), HASHES))
    announce = lambda: [c.announce(server) for server in servers]
    ended = lambda: all(c.state(server.chain.head) == "acknowledged" for server in servers)
    if MODE == "second" and not CONTROL:
        first = c.leader()
        c.nft("table inet hole { chain out { type filter hook output priority 0; %s meta length > 1400 drop; }; }" % dialled([first], c.members))
        wait("the leader to give way", lambda: first.logged("so it stops leading"))
        c.nft("delete table inet hole")
        time.sleep(35)  # By then it may lead again.
        c.await_healthy()
    if MODE == "follower":
        slow_down(c, "meta skgid %d" % wait("a follower that feeds two nodes", lambda: busy_feeder(c), 120).gid)
    elif MODE == "worker":
        slow_down(c, dialled(c.workers, [c.leader()]))
    elif MODE == "workers":
        slow_down(c, dialled(c.workers[1:], c.members))
    elif MODE == "source":
        announce()
        wait("the load", ended, 120, 0.5)
        trim_log(c)
        c.nodes[0].kill()
        c.nodes[0].wipe()
        slow_down(c, "meta skgid %d" % c.nodes[1].gid)
        ended = c.nodes[0].start().ready
    else:
        slow_down(c, dialled([c.leader()], c.members))
    began = time.time()
    if MODE != "source":
        announce()
    done = until(ended, LIMIT, 0.5)
    sent = int(re.search(r"tbf 2:.*\n Sent (\d+)", sh(*"tc -s qdisc show dev lo".split()))[1]) / 1e6
    return not done, "%s after %d s; the narrow link carried %.1f MB; status says %s" % ("ended" if done else "not ended", time.time() - began, sent, c.problems())


main(test)
