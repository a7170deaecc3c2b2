"""Scenes with local copies."""

from export import *
from steps import *


def hide_now_and_then(load: Load) -> None:
    """Denies a provider for longer than a base takes. Nothing resets that one, so it has no draft for a base to keep."""

    def job() -> None:
        load.order("provider deny", 7)
        load.stop.wait(rng.uniform(3, 14))
        load.order("provider allow", 7)
        load.do("announce")

    load.repeat(job, (5, 12))


def await_copies(c: Cluster, load: Load) -> None:
    for p in c.copies:
        wait_until(load, p.ready, 120, f"{p}-not-ready(N4)")


def copies(c: Cluster, load: Load) -> None:
    """Copies follow through moves, takedowns, rebuilds and a restore, while exporters and copies are killed, emptied and rolled back."""

    def exporters_die_in_a_move() -> None:
        groups = list(c.groups())
        command(c, load, "group", *(["add"] if len(groups) == 1 else ["drain", str(rng.choice(groups))]))
        restart(c.exporters, wipe=rng.random() < 0.5, pause=rng.choice([0, 2]))
        restart([rng.choice([c.leader(), *c.nodes])])
        restart(c.copies[:1], wipe=True)
        await_move(c, load)

    def copies_start_afresh_as_an_exporter_stutters() -> None:
        restart(c.copies, wipe=True)
        for _ in range(6):
            restart([rng.choice(c.exporters), rng.choice(c.copies)])
            time.sleep(rng.uniform(0.2, 1.5))

    def a_copy_goes_back() -> None:
        p = rng.choice(c.copies)
        p.copy(p.dir + ".old")
        time.sleep(6)
        p.kill()
        p.disk(p.dir + ".old")
        p.start()

    def the_files_go_back() -> None:
        folder = c.dir + "/export"
        [p.freeze() for p in c.exporters]
        sh(f"cp -a {folder} {folder}.old")
        [p.thaw() for p in c.exporters]
        time.sleep(5)
        [p.kill() for p in c.exporters]
        sh(f"rm -rf {folder}; mv {folder}.old {folder}")
        restart(c.exporters)

    def an_exporter_is_cut_off() -> None:
        handle = c.isolate([rng.choice(c.exporters), c.leader()][: rng.choice([1, 2])])
        time.sleep(8)
        c.mend(handle)

    def the_catalog_is_restored() -> None:
        restore_catalog(c)
        restart(c.members)

    start_exporters(c, load)
    start_copy(c, load)
    start_copy(c, load, cached=True)
    changing(c, load)
    hide_now_and_then(load)
    faults = [exporters_die_in_a_move, copies_start_afresh_as_an_exporter_stutters] * 2
    faults += [a_copy_goes_back, the_files_go_back, an_exporter_is_cut_off, the_catalog_is_restored]
    for fault in rng.sample(faults, len(faults)):
        await_copies(c, load)
        time.sleep(4)
        load.note(fault.__name__)
        fault()
        settle(c, load, fault.__name__)


def cut_off(c: Cluster, load: Load) -> None:
    """For 75 s one copy is cut off, one sleeps, and one has only an exporter that is cut off from the catalog."""
    start_exporters(c, load)
    lost, asleep, misled = (start_copy(c, load) for _ in range(3))
    misled.kill()
    misled.flags[1] = c.exporters[0].url
    certificate(pair := c.dir + "/x0.pem", c.exporters[0].ip)
    c.exporters[0].flags[-3::2] = pair, pair
    misled.env["SSL_CERT_FILE"] = pair
    restart([c.exporters[0], misled])
    changing(c, load, bulk=1000)
    await_copies(c, load)
    load.note("cut off")
    handle = c.isolate(c.exporters[:1])
    route_to_exporters(lost, False)
    route_to_exporters(asleep, False)
    time.sleep(5)
    asleep.freeze()
    time.sleep(55)
    load.note("  for a minute")
    time.sleep(5)
    asleep.thaw()
    time.sleep(5)
    restart([lost])
    time.sleep(5)
    c.mend(handle)
    route_to_exporters(lost, True)
    route_to_exporters(asleep, True)
    settle(c, load, "cut off")
    await_copies(c, load)
    time.sleep(5)
