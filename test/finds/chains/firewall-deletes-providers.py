#!/usr/bin/env python3
"""A firewall rejects all the workers' outgoing connections for a while. Healthy providers are hidden, then deleted, and stay so afterwards.
It runs in a network namespace of its own, and needs unshare, ip and nft. MODE=hide gives only --hide-after.
CONTROL=1: the firewall drops the packets instead."""

import os
import sys

if sys.argv[1:] != ["inside", os.environ.get("OUTER_NET")] or os.readlink("/proc/self/ns/net") == os.environ["OUTER_NET"]:
    os.environ["OUTER_NET"] = outer = os.readlink("/proc/self/ns/net")
    os.execvp("unshare", ["unshare", "-n" if os.getuid() == 0 else "-rn", sys.executable, sys.argv[0], "inside", outer])
from rig import *

MODE = os.environ.get("MODE", "delete")


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def test():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    c = Cluster().up()
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "1s", "--hide-after", "4s", *(["--delete-after", "10s"] if MODE == "delete" else []))
    chains = [Chain() for _ in range(5)]
    for ch in chains:
        ch.ad(b"a", hashes(ch.id, 20))
        c.publish(c.serve(ch))
    count = lambda: sum(c.found(hashes(ch.id, 20), ch.id) for ch in chains)
    if count() != 100:
        raise SetupFailed("not all is found")
    nft("table inet t { chain out { type filter hook output priority 0; tcp dport %d-%d %s; }; }" % (PORT + 30, PORT + 40, "drop" if CONTROL else "reject"))
    until(lambda: count() == 0, 60, 1)
    time.sleep(15)
    during = count()
    print("status exits", (r := c.admin("status", check=False)).returncode, r.stdout[-500:])
    nft("delete table inet t")
    until(lambda: count() == 100, 25, 1)
    after = count()
    return during < 100 or after < 100, "of 100 hashes, %d were found behind the firewall, and %d up to 25 polls after it; %s" % (
        during,
        after,
        c.state(chains[0].head),
    )


main(test)
