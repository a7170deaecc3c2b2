#!/usr/bin/env python3
"""`can-stop` says that the leader may stop, although nothing is acknowledged without it.

Trigger, by MODE:
  lag      one follower is far behind on a slow link, but still within the log (the default)
  archive  both followers were restarted with an --archive that is not mounted
Promise: after a yes, ingestion goes on without the process. After a no, a yes comes once the fault has ended.
CONTROL=1: there is no fault.
"""

from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "lag")


def nft(rule):
    subprocess.run(["nft", rule], check=True)


def test():
    c = Cluster().plan()
    if MODE == "archive":
        os.makedirs(c.path("archive"))
        for p in c.members + c.nodes:
            p.flags += ["--archive", "file://" + c.path("archive")]
    provider = Publisher(c.start().await_healthy(), "provider")
    provider.publish("first", hashes("first", 50))
    leader = next(m for m in c.members if m.mesh == c.status()["leader"])
    followers = [m for m in c.members if m is not leader]

    def restart(member, folder):
        c.admin("can-stop", member.name, "--wait", "30s")
        c.stop([member])
        member.flags[-1] = "file://" + c.path(folder)
        member.start()

    if not CONTROL and MODE == "archive":
        for m in followers:
            restart(m, "bare")
    elif not CONTROL:
        subprocess.run("ip link set lo mtu 1500".split(), check=True)
        nft("add table inet slow; add chain inet slow in { type filter hook input priority 0; }")
        nft("add rule inet slow in tcp dport %d meta length gt 600 limit rate over 500 kbytes/second drop" % followers[0].mesh_port)
        provider.publish("bulk", hashes("bulk", 500_000))
    the_fault = ("behind the leader", "cannot write to the archive")  # Status names it too, so waiting for Healthy would wait it out.
    wait("a cluster with no other problem", lambda: all(any(words in p for words in the_fault) for p in c.status().get("problems") or []), 60)
    first = c.admin("can-stop", leader.name, check=False)
    if first.returncode:
        if MODE == "archive":
            restart(followers[0], "archive")
        else:
            nft("flush ruleset")
        c.admin("can-stop", leader.name, "--wait", "90s")
    c.stop([leader])
    ad = provider.add("last", hashes("last", 5))
    began, limit = time.time(), 30 if MODE == "archive" else 10  # The lead may first go to the member that still lacks the archive.
    done = until(lambda: provider.announce()[0] == 204 and c.state(ad) == "acknowledged", limit, 0.2) and time.time() - began < limit
    return not done, "it first said %r; without the leader, an advertisement is %s after %.0f s" % (first.stdout[:60], c.state(ad), time.time() - began)


main(test)
