#!/usr/bin/env python3
"""While an elected leader cannot commit yet, every node and member spins on reports and redirects (B9, C10).

Trigger: a member that was down is catching up over a slow link, and the leader is killed. The third is elected, and waits for it.
CONTROL=1: the leader is killed once that member has caught up.
"""

from rig import *

private_namespaces()
NODES = int(os.environ.get("NODES", "3"))


def cpu_seconds(procs: list[Process]) -> float:
    stats = [open("/proc/%d/stat" % p.child.pid).read().split() for p in procs if p.running()]
    return sum(int(s[13]) + int(s[14]) for s in stats) / os.sysconf("SC_CLK_TCK")


def packets() -> int:
    return int(next(line for line in open("/proc/net/dev") if "lo:" in line).split(":")[1].split()[1])


def scenario() -> tuple[bool, str]:
    c = Cluster()

    def measure() -> float:
        sent, used = packets(), cpu_seconds(c.procs)
        time.sleep(5)
        rate, cores, began = (packets() - sent) / 5, (cpu_seconds(c.procs) - used) / 5, time.time()
        say("%.0f packets a second, %.2f cores; found, absent, failed: %s in %.2f s" % (rate, cores, c.tally(content), time.time() - began))
        return rate

    c.plan(nodes=NODES, cache=64, patience=90, own_gids=True).start().await_healthy()
    content = cids("content", 200)
    c.publish_cids("content", content)
    leader = c.leader()
    behind = next(m for m in c.members if m is not leader)
    behind.kill()
    c.publish_cids("more", cids("more", 200_000), timeout=60)
    usual = measure()
    rule = "tcp dport %d meta length > 1000 limit rate over 200 kbytes/second drop" % behind.mesh_port
    c.nft("table inet slow { chain out { type filter hook output priority 0; %s; }; }" % rule)
    behind.start()
    time.sleep(3)
    if CONTROL:
        wait("the member to catch up", behind.ready, 200)
    leader.kill()
    most = max(measure() for _ in range(int(os.environ.get("ROUNDS", "3"))))
    return most > 10 * usual, "the idle cluster sent %.0f packets a second, and %.0f before" % (most, usual)


main(scenario)
