#!/usr/bin/env python3
"""One death while a new member catches up still stops the catalog, and now so does the death of the member that is being replaced (C9, C22, O19).

Trigger: three sound members, 600,000 hashes in the log, and `catalog replace OLD NEW`. NEW receives 1 MB/s, which stands for a longer log on a faster link.
One second after it was added, OLD is killed. Nothing is acknowledged until NEW has it all. MODE=stop: OLD gets SIGTERM.
MODE=leader: the leader is killed instead. The others then depose each other every few seconds, NEW does not catch up, and all lookups fail.
WHEN=listed: the death comes once the log lists NEW, and before NEW has heard so and can vote.
CONTROL=1: the same member is stopped as soon as the command has returned.

Promise: lookups and acknowledgements go on while a majority of the catalog works. That is so both by the old list and by the new.

Cause: nextStep (catalog/raftlog/change.go) adds the empty member as a voter, so the majority is three of four, and only three can write.
A new leader that cannot commit does not serve the nodes, whose complaints then make another member ask to lead.
"""

from pathlib import Path

from rig import *

private_namespaces()
MODE = os.environ.get("MODE", "old")
LISTED = os.environ.get("WHEN") == "listed"


def slow_syncs(c: Cluster, member: Process) -> subprocess.Popen:
    options = ["-f", "-qq", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=400000"]
    c.children.append(spawn(["strace", *options, "-p", str(member.child.pid)], c.root + "/trace"))
    return c.children[-1]


def list_unheard(c: Cluster, leader: Process, new: Process) -> None:
    """Cuts the new member off while the followers sync the entry that lists it."""
    wait("the entry that lists it", lambda: any(new.mesh.encode() in f.read_bytes() for f in Path(leader.dir, "log").glob("*.wal")), 30, 0.01)
    for member in c.procs[:3]:
        c.cut(member, new)
    wait("the listing", lambda: leader.logged("members have changed"), 30, 0.01)
    if new.logged("caught up with the other members"):
        raise SetupFailed("the new member votes already")


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(cache=64, patience=90, own_gids=True).start().await_healthy()
    content = cids("content", 200)
    c.publish_cids("content", content + cids("more", 0 if LISTED else 600_000), timeout=60)
    leader = c.leader()
    old = next(m for m in c.members if m is not leader)
    tracers = [slow_syncs(c, m) for m in c.members if LISTED and m is not leader]
    new = c.members[c.members.index(old)] = c.add_member()
    rule = "tcp dport %d meta length > 1000 limit rate over 1000 kbytes/second drop" % new.mesh_port
    c.nft("table inet slow { chain out { type filter hook output priority 0; %s; }; }" % rule)
    new.start()
    time.sleep(2)
    changes = leader.logged("members have changed")
    order = ["catalog", "replace", old.mesh, new.mesh]
    c.children.append(command := spawn([HUSHDEX, *order, "--catalog", c.catalog(), "--credentials", c.credentials], c.root + "/command.log"))
    wait("the change to begin", lambda: leader.logged("members have changed") > changes or leader.logged("sending the log to a new member"))
    if LISTED and not CONTROL:
        list_unheard(c, leader, new)
    else:
        time.sleep(1)
    if CONTROL and command.wait():
        raise SetupFailed("the replacement failed")
    say("the new member says:", new.why())
    victim = leader if MODE == "leader" else old
    (victim.stop if MODE == "stop" else victim.kill)()
    began = time.time()
    c.heal()
    for tracer in tracers:
        tracer.terminate()
    acknowledged = c.publish_cids("later", cids("later", 5), timeout=5, check=False) or until(lambda: c.publish_cids("", timeout=5, check=False), 80)
    waited = time.time() - began
    say("found, absent, failed:", c.tally(content), "; status:", c.problems())
    return waited > 10, "with one member dead and three running, an advertisement was %sacknowledged after %.0f s" % ("" if acknowledged else "not ", waited)


main(scenario)
