"""The scene with readers' keys."""

from export import *
from steps import *


def add_key(c: Cluster, load: Load, name: str) -> str:
    code, text = c.cli("reader", "add", name, *rng.choice([[], ["--floor", "50"]]), timeout=60)
    assert code == 0, text
    return next(line for line in reversed(text.splitlines()) if line.startswith("hdxr_"))


def read_with(c: Cluster, load: Load, slot: str, key: str = "", token: str = "") -> None:
    """Gives each server a client and a probe with a key, in place of those that had the slot."""
    for p in c.nodes + c.fronts:
        load.reader(f"only-{slot}-{p}", [p], weight=3, most=50, key=key, Token=token, AllowPlainHTTP=True, OnlyGivenURLs=True)
        load.reader(f"only-{slot}-probe-{p}", [p], kind="probe", weight=3, most=50, key=key, Token=token)


def keys(c: Cluster, load: Load) -> None:
    """A key is revoked, and the index is closed or opened, while some servers cannot hear of it. Those then come back, some with older disks."""

    @contextlib.contextmanager
    def cut_off(some: list[Process]):
        handle = c.isolate(some)
        yield
        c.mend(handle)

    @contextlib.contextmanager
    def asleep(some: list[Process]):
        [p.freeze() for p in some]
        yield
        with cut_off(some):
            [p.thaw() for p in some]
            time.sleep(2)

    @contextlib.contextmanager
    def deaf_to_the_catalog(some: list[Process]):
        handle = c.cut(some, c.members)
        yield
        c.mend(handle)

    @contextlib.contextmanager
    def rolled_back(some: list[Process]):
        [p.copy(p.dir + ".old") for p in some]
        yield
        handle = c.cut(some, c.members)
        for p in some:
            p.kill()
            p.disk(p.dir + ".old")
            p.start()
        time.sleep(3)
        c.mend(handle)

    @contextlib.contextmanager
    def with_the_leader(some: list[Process]):
        with cut_off([*some, c.leader()]):
            yield

    @contextlib.contextmanager
    def before_a_restore(some: list[Process]):
        with cut_off(some):
            yield
            restore_catalog(c)
            restart(c.members)

    start_exporters(c, load)
    changing(c, load, contexts=20, bulk=1000)
    read_with(c, load, "keyless")
    read_with(c, load, "lasting", "lasting", token := add_key(c, load, "lasting"))
    start_copy(c, load, key="lasting", token=token)
    faults = [cut_off, asleep, deaf_to_the_catalog, rolled_back, with_the_leader, before_a_restore]
    for turn, fault in enumerate(rng.sample(faults, len(faults))):
        name, index = f"key{turn}", [f"--index={p.url}" for p in c.fronts]
        read_with(c, load, f"slot{turn % 2}", name, token := add_key(c, load, name))
        if turn == 0:  # These outlast their key by over a minute.
            revoked = start_copy(c, load, key=name, token=token)
            gateway = c.add("gateway", "g-key", "--allow-plain-http", *index, env={"HUSHDEX_TOKEN": token})
            relay = c.add("relay", "relay-key", "--allow-plain-http", *index, env={"HUSHDEX_TOKEN": token})
            load.reader("only-gw-key", [gateway], kind="gateway", weight=4, most=50, key=name)
            load.reader("only-relayed-key", [], weight=4, most=50, key=name, Relay=relay.url, AllowPlainHTTP=True)
            wait_until(load, revoked.ready, 60, "copy-not-ready(N4)")
            c.copies.remove(revoked)
        time.sleep(2)
        some = [rng.choice(c.nodes), rng.choice(c.fronts), rng.choice(c.exporters)]
        load.note(fault.__name__, some)
        with fault(some):
            orders = [("reader revoke", name), ("reader keyless " + ["refuse", "allow"][turn % 2], None)]
            for order in rng.sample(orders, 2):
                load.order(*order)
                load.note("   ", order[0])
                time.sleep(1.5)
        settle(c, load, fault.__name__)
