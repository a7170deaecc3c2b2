"""Scenes about the catalog's rules and rows: the upgrade from ab2859b0, the migration after it, and the queues."""

from export import *
from scenes_copies import await_copies, hide_now_and_then
from steps import *

OLD = os.environ.get("OLD_BIN_AB2859B", "") and os.environ["OLD_BIN_AB2859B"] + "/hushdex"


def switch(p: Process, program: str | None = None, how: int = signal.SIGKILL) -> None:
    """Restarts a process with a program, by default today's."""
    p.kill(how)
    p.program = program
    p.start()


def await_rise(c: Cluster, load: Load) -> None:
    wait_until(load, lambda: c.status().get("rules") == 7, 90, "version-never-rises(N12)")
    load.note("the version has risen")


def upgrade(c: Cluster, load: Load) -> None:
    """The upgrade as the manual gives it. Gateways and relays stay on the old release, and nobody may be refused."""
    changing(c, load, contexts=500)
    load.caught_up(60)
    command(c, load, "catalog", "backup", c.dir + "/backup")
    with load.calm("the upgrade by the manual"):
        for some in [[p] for p in c.members] + [c.nodes[zone::3] for zone in range(3)] + [[p] for p in c.fronts + c.workers]:
            command(c, load, "can-stop", "--wait", "90s", *(p.mesh if p.role == "catalog" else p.name for p in some))
            for p in some:
                switch(p, how=signal.SIGTERM)
        await_rise(c, load)
        time.sleep(15)


def rough_upgrade(c: Cluster, load: Load) -> None:
    """Processes go forth and back in any order, by kills, some with lost disks. The version rises during a move, as the leader dies.
    Exporters and copies wait for the rise, and then follow through the migration."""
    changing(c, load, contexts=600)
    hide_now_and_then(load)
    servers, last = c.servers(), rng.choice(c.workers)
    start_exporters(c, load)
    for cached in False, True:
        start_copy(c, load, cached)
    others = [p for p in servers if p is not last]
    for p in rng.sample(others, len(others)) + rng.sample(others, 5) + [None]:
        for q in [p] if p else [q for q in others if q.program]:
            back, emptied = bool(p and not q.program), q.role != "ingest" and rng.random() < 0.25
            load.note(q, "goes back" if back else "is upgraded", "emptied" * emptied)
            q.kill()
            if emptied:
                q.disk()
            switch(q, OLD if back else None)
            if rng.random() < 0.3:
                time.sleep(rng.uniform(0, 1))
                restart([rng.choice([q, c.leader()])])
            wait_until(load, lambda: all(x.ready() for x in servers), 90, "not-ready(C11)")
    if c.status().get("rules") == 7:
        load.note(last, "is old", fault="version-rose-early(N12)")
    command(c, load, "group", "add")
    switch(last)
    for _ in range(3):
        time.sleep(rng.uniform(0, 1.5))
        restart([c.leader()])
    await_rise(c, load)
    for _ in range(4):
        some = [rng.choice(c.exporters), rng.choice(c.members), rng.choice(c.nodes)]
        load.note("emptied:", some)
        restart(some, wipe=True)
        settle(c, load, "the migration")
    await_move(c, load)
    await_copies(c, load)
    command(c, load, "group", "drain", "1", "--wait")
    time.sleep(5)


def old_removals(load: Load) -> None:
    """Gives a provider 1,000 removals that are over 10,000 advertisements old."""
    load.do("contexts", P=7, N=2000)
    load.do("drop", P=7, N=1000)
    load.do("contexts", P=7, N=10500)
    wait_until(load, lambda: load.do("lag")[7] < 100, 180, "not-acknowledged(C11)")


def churn(load: Load) -> None:
    """Removes contexts of that provider, and uses removed ones again."""
    load.repeat(lambda: (load.do("drop", P=7, N=20), load.do("revive", P=7, N=200)), (1, 3))


def migration(c: Cluster, load: Load) -> None:
    """While the rows are migrated and deleted, members copy the table or come back with older disks, and the catalog is restored."""
    old_removals(load)
    for p in range(7):
        load.do("contexts", P=p, N=2000)
    load.caught_up(120)
    for p in c.servers():
        p.copy(p.dir + ".old")
        switch(p)
        p.ready(60)
    await_rise(c, load)
    changing(c, load, contexts=10)
    churn(load)
    rose = time.time()
    for turn in itertools.count():
        p, leader = rng.choice(c.members), c.leader()
        if turn == 1 and "--archive" in p.flags:
            load.note("the catalog is restored")
            restore_catalog(c)
            restart(c.members)
        else:
            disk = rng.choice([None, None, p.dir + ".old"])
            load.note(p, "gets", disk and "its disk from before the rise")
            p.kill()
            p.disk(disk)
            p.shape("tbf rate 30mbit burst 64k latency 1s")
            p.start()
            time.sleep(rng.uniform(0.5, 3))
            restart([rng.choice([p, leader])])
            time.sleep(2)
            p.shape()
        settle(c, load, "the copy")
        if time.time() - rose > SECONDS + 20:
            break
    assert any("copying the table" in Path(p.log).read_text() for p in c.members), "no member copied the table"


def queues(c: Cluster, load: Load) -> None:
    """Leaders and workers die while announces share steps and rows are deleted. Nobody polls, so a lost announce shows."""
    old_removals(load)
    churn(load)
    began = time.time()
    while time.time() - began < SECONDS + 20:
        load.do("quiet", N=0)
        time.sleep(rng.uniform(1, 3))
        some, how = [c.leader(), *rng.sample(c.workers, rng.randrange(3))], rng.choice(["kill", "kill", "cut"])
        load.note(how, some)
        load.finish()
        for p in range(len(load.providers)):
            load.do("touch", P=p)
        load.do("quiet", N=1)
        time.sleep(rng.uniform(0, 0.06))
        if how == "kill":
            restart(some)
        else:
            handle = c.isolate(some[:1])
            time.sleep(3)
            c.mend(handle)
        if load.caught_up(60) is None:
            load.note(load.do("lag"), fault="accepted-announce-lost(N18)")
        churn(load)
        settle(c, load, how)
