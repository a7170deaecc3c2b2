#!/usr/bin/env python3
"""Workers' steps wait while the log is unverified. That wait must end, and no announce that got a 204 around it may be lost.

New publishers announce once each, so no poll can make up for a lost announce. MODE names what happens meanwhile, and the default is `new`.
The operator runs `catalog trust` only where MODE has taken a node's data, and only if status asks for it.
"""

import threading

from rig import *

MODE = os.environ.get("MODE", "new")
RELEASE = os.environ.get("OLD_BIN_AB2859B", "") + "/hushdex"


class Announces(threading.Thread):
    def __init__(self, c):
        super().__init__(daemon=True)
        self.taken, self.refused, self.done = [], 0, threading.Event()
        self.fresh = [Publisher(c, "fresh-%d" % n) for n in range(120)]

    def run(self):
        for p in self.fresh:
            p.add("only", hashes(p.id, 2))
            try:
                taken = p.announce()[0] == 204
            except StopIteration:  # no worker runs
                taken = False
            self.taken += [p] * taken
            self.refused += not taken
            if self.done.wait(0.5):
                return


def power_cut(c, announces):
    """It costs a node its data."""
    wait("an announce to be taken", lambda: announces.taken)
    c.await_state(str(Cid(announces.taken[0].head)), seconds=60)
    c.stop(c.procs, signal.SIGKILL)
    c.nodes[0].wipe()
    c.start()
    wait("status to ask for the operator's word", lambda: "catalog trust" in str(c.status().get("problems")), 40)
    time.sleep(6)
    wait("that word to be taken", lambda: c.admin("catalog", "trust", check=False).returncode == 0)


def new(c, announces):
    c.start(c.members + c.workers)
    announces.start()
    for node in c.nodes:
        time.sleep(3)
        node.start()


def reindex(c, announces, cut=False):
    c.start().await_healthy()
    (p := Publisher(c, "provider")).publish("kept", hashes("kept", 20))
    c.admin("catalog", "backup", c.path("backup"))
    p.down = True
    c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    announces.start()
    if cut:
        power_cut(c, announces)
    time.sleep(2)
    p.down = False
    p.announce()
    announces.done.set()
    wait("the opening", lambda: c.open(5), 120)


def reindex_cut(c, announces):
    reindex(c, announces, cut=True)


def archive(c, announces):
    """With OLD=1 the last release wrote it, so workers also wait for the rise."""
    c.program = RELEASE if os.environ.get("OLD") else HUSHDEX
    place = "file://" + c.path("archive")
    for process in c.members + c.nodes:
        process.flags += ["--archive", place]
    c.start().await_healthy()
    Publisher(c, "provider").publish("kept", hashes("kept", 20))
    c.admin("archive", "snapshot")
    c.stop(c.members + c.nodes, signal.SIGKILL)
    c.stop(c.workers * (c.program != HUSHDEX))
    c.program = HUSHDEX
    for process in c.members + c.nodes:
        process.wipe()
    flags = ["--accept-rollback", "--nodes-stopped", "--dir", c.members[0].dir, "--credentials", c.credentials]
    if (r := c.run("catalog", "restore", "--archive", place, *flags, check=False)).returncode:
        raise SetupFailed("restore: " + r.stderr)
    new(c, announces)


def rolling(c, announces):
    c.program = RELEASE
    c.start().await_healthy()
    announces.start()
    c.program = HUSHDEX
    for process in c.members + c.nodes + c.workers:
        c.stop([process])
        process.start()
        wait(process.name + " to be ready", lambda p=process: p.get("/ready")[0] == 200)
        time.sleep(1)
    wait("the rise", lambda: c.status().get("rules", 0) >= 8)


def cut(c, announces):
    c.start().await_healthy()
    announces.start()
    power_cut(c, announces)


def importing(c, announces):
    c.start().await_healthy()
    p, other = Publisher(c, "provider"), Publisher(c, "the other indexer")
    info = {"AddrInfo": {"ID": p.id}, "Publisher": {"ID": p.id, "Addrs": [p.multiaddr()]}, "LastAdvertisement": {"/": p.add("site", hashes("site", 8))}}
    other.answer = lambda path: (200, json.dumps([info] if path == "/providers" else info).encode())
    command, p.down = ["provider", "import", "http://127.0.0.1:%d" % other.port, "--earlier", "none"], True
    running = c.spawn(*command)
    wait("the import", lambda: "provider import" in str(c.status().get("problems")))
    announces.start()
    power_cut(c, announces)
    running.kill()
    p.down = False
    wait("the import's end", lambda: c.admin(*command, check=False).returncode == 0, 120, 2)


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    announces = Announces(c)
    {f.__name__: f for f in (new, reindex, reindex_cut, archive, rolling, cut, importing)}[MODE](c, announces)
    time.sleep(3)
    announces.done.set()
    announces.join()
    lost = lambda: [p.id for p in announces.taken if c.state(str(Cid(p.head))) != "acknowledged"]
    until(lambda: not lost(), 90, 1)
    Publisher(c, "last").publish("last", hashes("last", 1))
    c.await_healthy()
    answers = c.providers_of([hashes(p.id, 2)[0] for p in announces.taken])
    missing = lost() + [p.id for p, answer in zip(announces.taken, answers) if answer != {p.id}]
    return bool(missing), "%d announces were taken and %d refused; lost: %s" % (len(announces.taken), announces.refused, missing)


main(test)
