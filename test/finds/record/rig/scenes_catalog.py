"""Scenes about the catalog's rules and rows: the upgrade from ab2859b0, the migration after it, and the queues."""

from export import *
from scenes_copies import await_copies, hide_now_and_then
from steps import *

OLD = os.environ.get("OLD_BIN_AB2859B", "") and os.environ["OLD_BIN_AB2859B"] + "/hushdex"
# A leader migrates and deletes no row until it has led for so many seconds.
SETTLING = 60


def switch(p: Process, program: str | None = None, how: int = signal.SIGKILL) -> None:
    """Restarts a process with a program, by default today's."""
    p.kill(how)
    p.program = program
    p.start()


def follower(c: Cluster) -> Process:
    leader = c.leader()
    return rng.choice([p for p in c.members if p is not leader])


def await_rise(c: Cluster, load: Load) -> None:
    wait_until(load, lambda: c.status().get("rules", 0) >= 8, 90, "version-never-rises(N12)")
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
    if c.status().get("rules", 0) >= 7:
        load.note(last, "is old", fault="version-rose-early(N12)")
    command(c, load, "group", "add")
    switch(last)
    for _ in range(3):
        time.sleep(rng.uniform(0, 1.5))
        restart([c.leader()])
    await_rise(c, load)
    rose = time.time()
    while time.time() - rose < SETTLING + 30:
        some = [rng.choice(c.exporters), follower(c), rng.choice(c.nodes)]
        load.note("emptied:", some)
        restart(some, wipe=True)
        settle(c, load, "the migration")
        time.sleep(3)
    await_move(c, load)
    await_copies(c, load)
    command(c, load, "group", "drain", "1", "--wait")
    time.sleep(5)


def old_removals(load: Load) -> range:
    """Gives a provider 1,000 removals that are over 10,000 advertisements old, and returns their places in its chain."""
    load.do("contexts", P=7, N=2000)
    last = load.do("drop", P=7, N=1000)
    load.do("contexts", P=7, N=10500)
    wait_until(load, lambda: load.do("lag")[7] < 100, 180, "not-acknowledged(C11)")
    return range(last - 999, last + 1)


def deleted(load: Load, place: int) -> bool:
    return load.do("state", P=7, N=place) == "unknown"


def churn(load: Load) -> None:
    """Removes contexts of that provider, and uses removed ones again."""
    load.repeat(lambda: (load.do("drop", P=7, N=20), load.do("revive", P=7, N=200)), (1, 3))


def migration(c: Cluster, load: Load) -> None:
    """While the rows are migrated and then deleted, followers copy the table or come back with disks from before the rise.
    In the middle of the migration the leader dies or, with an archive, the catalog is restored."""

    def harm_a_follower(old_disks: bool) -> None:
        p = follower(c)
        disk = p.dir + ".old" if old_disks and rng.random() < 0.3 else None
        load.note(p, "gets", "its disk from before the rise" if disk else "an empty disk")
        p.kill()
        p.disk(disk)
        p.shape("tbf rate 30mbit burst 64k latency 1s")
        p.start()
        time.sleep(rng.uniform(0.5, 3))
        restart([p] * (rng.random() < 0.5))
        p.shape()
        settle(c, load, "the copy")

    for p in range(7):
        load.do("contexts", P=p, N=1000)
    removals = old_removals(load)
    for p in c.servers():
        p.kill()
        sh(f"cp -a {p.dir} {p.dir}.old")
        switch(p)
        p.ready(60)
    await_rise(c, load)
    rose, restore = time.time(), "--archive" in c.members[0].flags
    changing(c, load, contexts=10, bulk=10000)
    churn(load)
    while time.time() - rose < SETTLING + 12:
        harm_a_follower(old_disks=True)
    assert not deleted(load, removals[0]), "the migration has ended too soon"
    load.note("the catalog is restored" if restore else "the leader dies")
    if restore:
        restore_catalog(c)
    restart(c.members if restore else [c.leader()])
    settle(c, load, "the leader")
    load.finish()  # Conversions go before the migration, and would never leave it a turn.
    churn(load)
    # A restored catalog ignores the folders of the one before.
    wait_until(load, lambda: harm_a_follower(old_disks=not restore) or deleted(load, removals[-1]), 300, "rows-never-deleted(N14)")
    assert any("copied the table" in Path(p.log).read_text() for p in c.members), "no member copied the table"


def queues(c: Cluster, load: Load) -> None:
    """Leaders and workers die while announces share steps, the first time as the deletion of rows has just begun. Nobody polls, so a lost announce shows."""
    removals = old_removals(load)
    wait_until(load, lambda: deleted(load, removals[0]), 180, "rows-never-deleted(N14)")
    began = time.time()
    while time.time() - began < SECONDS:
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
        load.do("quiet", N=0)
        settle(c, load, how)
    wait_until(load, lambda: deleted(load, removals[-1]), 180, "rows-never-deleted(N14)")
