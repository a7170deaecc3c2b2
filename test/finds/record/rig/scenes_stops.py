"""Scenes in which the operator takes processes or groups out of service."""

from export import *
from steps import *


def can_stop(c: Cluster, load: Load) -> None:
    """Whatever `can-stop` allows is stopped at once, also while others are down, catching up or refilling, and shards move."""
    for i, p in enumerate(c.members + c.workers):
        p.flags += ["--zone", "abc"[i % 3]]
        p.kill(signal.SIGTERM)
        p.start()
        p.ready(60)
    start_exporters(c, load, base_every="168h")
    copy = start_copy(c, load)
    changing(c, load, bulk=20000)
    wait_until(load, copy.ready, 60, "copy-not-ready(N4)")
    c.healthy(60)
    stops = 0
    with load.calm("only what can-stop allowed"):
        while time.time() - c.began < (SECONDS + 40 if stops >= 10 else 400):
            up, down = [p for p in c.servers() if p.running()], [p for p in c.servers() if not p.running()]
            if rng.random() < 0.15:
                zone = rng.choice("abc")
                some, words = [p for p in up if zone in p.flags or "--zone" not in p.flags], ["--zone", zone]
            else:
                some = rng.sample(up, rng.choice([1, 1, 2]))
                words = [p.name for p in some]
            if c.cli("can-stop", *words)[0] == 0:
                load.note("stop", some, "beside", down)
                [p.send(signal.SIGTERM) for p in some]
                for p in some:
                    p.child.wait()
                    p.child = None
                stops += len(some)
            elif down and rng.random() < 0.4:
                p = rng.choice(down)
                emptied = p.role in ("node", "front", "export") and rng.random() < 0.3
                load.note("  start", p, "emptied" * emptied)
                restart([p], wipe=emptied)
            time.sleep(rng.choice([0, 0, 0.3]))
    assert stops >= 10, f"can-stop allowed only {stops} stops"
    restart([p for p in c.servers() if not p.running()])
    settle(c, load, "the stops")


def unequal(c: Cluster, load: Load) -> None:
    """Groups of unequal capacity are added and drained, several at once, while nodes and the leader fail. Shares must follow the capacities."""

    def capacity(group: list[Process]) -> int:
        return min(int(p.flags[p.flags.index("--capacity-mib") + 1]) for p in group)

    def move(*words: str) -> None:
        command(c, load, "group", *words)
        time.sleep(rng.uniform(0, 0.5))
        restart([rng.choice(c.nodes)], wipe=True)
        restart([c.leader()])
        settle(c, load, "move")
        await_move(c, load)
        wait_until(load, lambda: c.healthy(0) is not None, 90, "not-healthy(C11)")
        groups, shards = c.groups(), c.status()["map"]["shards"]
        for number, group in groups.items():
            share = sum(x["Last"] - x["First"] + 1 for x in shards if x["owner"] == number) / 65536
            total = sum(map(capacity, groups.values()))
            if abs(share * total - capacity(group)) > len(groups):  # The catalog rounds each capacity up by a MiB.
                load.note(f"group {number} of {capacity(group)} MiB has {share:.3f}", fault="share-not-by-capacity(N16)")

    for p in c.nodes:
        p.flags += ["--capacity-mib", "300"]
        restart([p])
        p.ready(60)
    for i, mib in enumerate([900, 1200, 900, 150, 150, 150, 12, 12, 12]):
        c.nodes.append(c.add("node", f"n{3 + i}", *c.nodes[i % 3].flags[:-1], str(mib)))
        load.only(c.nodes[-1], weight=3)
    load.do("add", P=6, C=22, N=600000)  # more than the smallest group can store
    changing(c, load, bulk=50000)
    c.healthy(60)
    for _ in range(2):
        move("add", "--count", str(4 - len(c.groups())))
        *large, _ = map(str, sorted(groups := c.groups(), key=lambda n: -capacity(groups[n])))
        if c.cli("group", "drain", *large)[0] == 0 or c.status().get("moving"):
            load.note("drain", large, fault="move-that-does-not-fit(N17)")
            raise StopIteration
        move("drain", *rng.sample(large, 2))
