#!/usr/bin/env python3
"""Random faults, operators' orders and reshaping under recorded load. Exits 1 if the checker finds a fault.

Mode "minority" harms at most one node of each group and a minority of the catalog at a time.
Mode "wild" kills, pauses and cuts anything, and loses the disks of minorities only.
"""

import argparse
import random
from export import *

ap = argparse.ArgumentParser()
for name, default in dict(
    seed=1,
    seconds=120,
    mode="minority",
    members=3,
    nodes=6,
    spares=0,
    fronts=2,
    workers=2,
    cache=16,
    rate=1500,
    retention=1024,
    orders=1,
    reshape=0,
    upkeep=0,
    archive=0,
    mirrors=0,
    stock=0,
    copies=0,
    crowd=0,
    bulk=0,
    format="compact",
    ads=3.0,
    only="",
    bits=9,
    replace_after="10m",
    longer=1.0,
    worker_flags="",
).items():
    ap.add_argument("--" + name, type=type(default), default=default)
a = ap.parse_args()
rng, stop = random.Random(a.seed), threading.Event()


def harm(p, how, lasting):
    """Harms one process for some seconds, and leaves it running."""
    others = [q for q in c.servers() if q is not p]
    some = rng.sample(others, len(others) // 2)
    old = p.dir + ".old"
    if how in ("kill", "term", "wipe", "rollback"):
        p.kill(signal.SIGTERM if how == "term" else signal.SIGKILL)
        if how == "wipe" or how == "rollback" and os.path.exists(old):
            p.disk(old if how == "rollback" else None)
        time.sleep(lasting)
        p.start()
    elif how == "stutter":
        for _ in range(int(lasting) + 1):
            p.kill()
            p.start()
            time.sleep(rng.uniform(0.1, 1.5))
    elif how == "reset" and p.role == "ingest":  # loses its way to the publishers
        sh(f"ip -n {p} route add blackhole {HUB}/32")
        time.sleep(lasting)
        sh(f"ip -n {p} route del blackhole {HUB}/32")
    elif how == "freeze":
        p.freeze()
        time.sleep(lasting)
        p.thaw()
    else:
        handle = {
            "isolate": lambda: c.isolate([p]),
            "deaf": lambda: c.cut(others, [p], both=False),
            "mute": lambda: c.cut([p], others, both=False),
            "partial": lambda: c.cut([p], some),
            "no-catalog": lambda: c.cut([p], [q for q in c.members if q is not p]),
            "no-leader": lambda: c.cut([p], [c.leader()]),
            "no-nodes": lambda: c.cut([p], [q for q in c.nodes if q is not p]),
            "no-dial-in": lambda: c.cut(others, [p], both=False, match=f"tcp dport {MESH}"),
            "no-dial-out": lambda: c.cut([p], others, both=False, match=f"tcp dport {MESH}"),
            "reset": lambda: c.cut([p], some, match="meta l4proto tcp", verdict="reject with tcp reset"),
            "lossy": lambda: c.cut([p], others, match="numgen random mod 100 < 25"),
        }[how]()
        time.sleep(lasting)
        c.mend(handle)


SOFT = [
    "kill",
    "kill",
    "term",
    "stutter",
    "freeze",
    "freeze",
    "isolate",
    "deaf",
    "mute",
    "partial",
    "no-catalog",
    "no-leader",
    "no-nodes",
    "no-dial-in",
    "no-dial-out",
    "reset",
    "lossy",
]
HARD = ["wipe", "rollback"] * 3


def episode():
    groups = list(c.groups().values())
    one = [rng.choice(g) for g in groups]
    if a.reshape:  # groups change, but each has one node of a zone
        zone = rng.randrange(3)
        one = c.nodes[zone::3]
    minority = [p for p in one if rng.random() < 0.6] + [p for p in rng.sample(c.fronts, min(1, len(c.fronts))) + [rng.choice(c.workers)] if rng.random() < 0.4]
    if rng.random() < 0.6:
        minority += list({c.leader() if rng.random() < 0.6 else rng.choice(c.members) for _ in range(len(c.members) // 2)})
    minority += [rng.choice(side) for side in (c.exporters, c.copies) if side and rng.random() < 0.5]
    kinds = a.only.split(",") if a.only else SOFT + HARD
    plan = [(p, rng.choice(kinds)) for p in minority]
    side = []
    if a.mode == "wild":
        plan += [(p, rng.choice(SOFT)) for p in c.servers() if p not in minority and rng.random() < 0.2]
        side = rng.choice(
            [
                [],
                [],
                c.members,
                rng.choice(groups or [[]]),
                rng.choice(groups or [[]])[:2],
                rng.sample(c.servers(), len(c.servers()) // 2),
                [c.leader()] + rng.choice(groups or [[]]) + c.workers[:1] + c.fronts[:1],
            ]
        )
        if rng.random() < 0.12:  # everything stops at once
            load.note("everything is killed")
            for p in c.servers():
                p.send(signal.SIGKILL)
            for p in c.servers():
                p.child.wait()
                p.child = None
            for p in rng.sample(c.servers(), len(c.servers())):
                p.start()
    load.note(*(f"{p}:{how}" for p, how in plan), f"apart:{side}" * bool(side))

    def later(job, *args):
        time.sleep(rng.uniform(0, 4 if a.mode == "wild" else 1))
        job(*args)

    def apart():
        handle = c.isolate(side)
        time.sleep(a.longer * rng.uniform(2, 8))
        c.mend(handle)

    threads = [threading.Thread(target=later, args=(harm, p, how, a.longer * rng.choice([0.1, 1, 2.4, 3, 4, 7]))) for p, how in plan] + [
        threading.Thread(target=later, args=(apart,))
    ] * bool(side)
    [t.start() for t in threads]
    [t.join() for t in threads]
    load.note("  mended")
    time.sleep(1)
    for p in c.servers():
        if p.ended_by_itself():
            p.kill()
            p.start()
    if late := [(p, get(p.url + "/ready")[1]) for p in c.servers() if not p.ready(60)]:
        load.note(late, c.cli("status")[1], fault="not-ready(C11)")
        return False
    time.sleep(rng.choice([0, 1, 3]))
    for p in rng.sample(c.servers(), 3) + c.copies:
        if not os.path.exists(p.dir + ".old") or rng.random() < 0.3:
            try:
                p.copy(p.dir + ".old")
            except subprocess.CalledProcessError:
                p.thaw()
    return True


def provider_orders():
    r = random.Random(a.seed + 2)
    while not stop.wait(r.uniform(1, 6)):
        p = r.choice([0, 1, 2] + [4, 5] * bool(a.crowd))
        if r.random() < 0.3:
            load.order("provider reset", r.choice([1, 2] + [4] * bool(a.crowd)), *r.choice([[], ["--forget"]]))
        else:
            load.order("provider deny", p)
            stop.wait(r.uniform(0, 3))
            load.order("provider allow", p)
            load.do("announce")


def reshape():
    r = random.Random(a.seed + 3)
    while not stop.wait(r.uniform(1, 7)):
        groups = c.groups()
        if groups:
            order = r.choice(
                [["add"], ["add"], ["drain", str(r.choice(list(groups)))], ["replace", r.choice(r.choice(list(groups.values()))).name], ["cancel"], ["balance"]]
            )
            code, text = c.cli("group", *order)
            if code == 0:
                load.note("    group", *order)
                if order[0] != "cancel" and r.random() < 0.3:
                    time.sleep(r.uniform(0, 1))
                    c.cli("group", "cancel")


def bulk():
    r = random.Random(a.seed + 4)
    while not stop.wait(r.uniform(4, 12)):
        if a.bulk:
            context = r.randrange(20, 23)
            load.do(r.choice(["again", "remove", "remove"]) if context in made else "add", P=6, C=context, N=a.bulk)
            made.add(context)
        if a.crowd:
            load.do("crowd", P=r.choice([4, 5]), N=a.crowd)


def backups():
    while not stop.wait(5):
        if c.cli("catalog", "backup", c.dir + "/backup", timeout=30)[0] == 0:
            load.note("    catalog backup")


def replace_member():
    old, new = rng.choice(c.members), Process(c, "catalog", f"c{len(c.all)}", flags=c.members[0].flags)
    c.members[c.members.index(old)] = new
    new.start()
    harmed = threading.Thread(target=harm, args=(rng.choice(c.nodes + c.workers), rng.choice(["kill", "freeze", "isolate"]), 3))
    harmed.start()
    for _ in range(30):
        if (done := c.cli("catalog", "replace", old.mesh, new.mesh, timeout=30))[0] == 0:
            break
        time.sleep(1)
    load.note("    catalog replace", old, new, fault="replace-failed " + done[1] if done[0] else "")
    harmed.join()
    old.kill()
    return all(p.ready(60) for p in c.servers())


made = set()
flags = ["--log-retention", str(a.retention), "--format", a.format, "--replace-after", a.replace_after]
with Cluster(a.members, a.nodes, a.spares, a.fronts, a.workers, a.cache, flags, a.worker_flags.split(), archive=bool(a.archive)) as c:
    load = Load(c, "-ads", a.ads, seed=a.seed)
    load.every_reader()
    if a.stock:
        load.stock_readers()
    if a.copies:
        start_exporters(c, load)
    for i in range(a.copies):
        start_copy(c, load, cached=i == 1)
    if a.mirrors:
        load.mirrors()
    if c.fronts:
        load.relayed_readers()
    load.do("quiet", N=0)
    load.do("rate", N=a.rate)
    load.do("crowd-share", N=10 * bool(a.crowd))
    jobs = [threading.Thread(target=job, daemon=True) for job in [provider_orders] * a.orders + [reshape] * a.reshape + [backups] * a.upkeep + [bulk]]
    [t.start() for t in jobs]
    if a.orders:
        load.repeat(load.takedown, (0.2, 2))
    time.sleep(3)
    while time.time() - c.began < a.seconds and (time.sleep(1) or True if CONTROL else episode()):
        if a.upkeep and rng.random() < 0.3 and not replace_member():
            load.note(c.cli("status")[1], fault="not-ready(C11)")
            break
    stop.set()
    load.note("settling")
    [t.join() for t in jobs]
    load.finish()
    load.do("rate", N=200)
    if c.healthy(90) is None:
        load.note(c.cli("status")[1], fault="not-healthy(C11)")
    load.audit([p for g in c.groups().values() for p in g] + c.fronts[:1], a.bits)
    result = load.judge("-timeline")
print("FAULTS" if result["faults"] else "held", result["faults"] or result["counts"]["lookups"])
sys.exit(bool(result["faults"]))
