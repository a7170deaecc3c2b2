#!/usr/bin/env python3
"""Scripted faults under recorded load. Usage: scenes.py SCENE [SEED]. Exits 1 if the checker finds a fault."""

import http.server
import types

import scenes_catalog
import scenes_copies
import scenes_keys
import scenes_stops
from steps import *


def fronts(c, load):
    """Fronts and nodes come back empty or rolled back, and are asked directly the moment that they listen."""
    for p in range(8):
        load.do("contexts", P=p, N=700)
    load.do("add", P=6, C=20, N=100000)
    load.caught_up(60)
    for p in c.fronts + c.nodes[:1]:
        load.reader(f"only-hammer-{p}", [p], kind="new", weight=30, most=8, OnlyGivenURLs=True, Timeout=3 * 10**8)
        load.reader(f"only-exact-{p}", [p], weight=40, most=200, OnlyGivenURLs=True, Exact=True, Timeout=3 * 10**8)
        p.copy(p.dir + ".old")
    while time.time() - c.began < 70:
        some, how = [rng.choice(c.fronts), c.nodes[0]][: rng.choice([1, 2])], rng.choice(["wipe", "wipe", "rollback"])
        load.note(how, some)
        handle = c.cut(some, rng.choice([[], [], c.members, c.nodes[1:]]))
        for p in some:
            p.kill()
            p.disk(p.dir + ".old" if how == "rollback" else None)
            p.start()
        time.sleep(1)
        c.mend(handle)
        settle(c, load, how)


def twins(c, load):
    """A second process takes the name of a node, front or worker that still runs, cut off or not."""
    spare = [Process(c, "node", f"t{i}") for i in range(2)]
    for p in spare:
        load.only(p, 12)
    while time.time() - c.began < 130:
        group = rng.choice(list(c.groups().values()))
        rng.shuffle(group)
        old, twin = group[0], spare.pop(0)
        twin.name, twin.flags = old.name, old.flags
        down, apart = rng.choice([[], [], group[2:]]), rng.choice([[], [old], [old], group[:2], group])
        load.note(f"{twin} as {old}, down {down}, apart {apart}")
        for p in down:
            p.kill()
        time.sleep(4 * bool(down))
        handle = c.isolate(apart)
        time.sleep(rng.choice([0, 3]))
        twin.disk()
        twin.start()
        time.sleep(rng.uniform(1, 4))
        for p in down:
            p.start()
        time.sleep(3)
        c.mend(handle)
        load.note("  both run")
        time.sleep(2)
        handle = c.isolate(rng.choice([[old], [twin], [old, group[1]], [twin, group[1]], group, [twin] + group[1:]]))
        time.sleep(4)
        c.mend(handle)
        loser = rng.choice([old, twin])
        loser.kill()
        if loser is old:
            c.nodes[c.nodes.index(old)] = twin
        spare.append(loser)
        settle(c, load, "twin")


def members(c, load):
    """Members are replaced at new addresses while the leader is killed or frozen, and the relay's key is rotated."""
    while time.time() - c.began < 90:
        old = rng.choice([c.leader(), rng.choice(c.members)])
        new = Process(c, "catalog", f"c{len(c.all)}", flags=old.flags)
        dead = rng.random() < 0.5
        load.note(f"{new} replaces {old}", "which is dead" * dead)
        if dead:
            old.kill()
        c.members[c.members.index(old)] = new
        new.start()
        victim = c.leader()
        pause = threading.Timer(rng.uniform(0, 0.4), lambda: (victim.freeze(), time.sleep(2), victim.thaw()))
        pause.start()
        for _ in range(10):
            code, text = c.cli("catalog", "replace", old.mesh, new.mesh, timeout=20)
            if code == 0:
                break
            print(text.strip())
            time.sleep(1)
        else:
            load.note(text, fault="member-not-replaced(O7)")
        pause.join()
        time.sleep(rng.choice([0, 3]))
        old.kill()
        for p in c.workers:  # see worker-loses-catalog.py
            p.kill()
            p.start()
        load.note("  key", c.cli("key", "rotate")[0], c.cli("key", "retire")[0])
        settle(c, load, "members")


def no_catalog(c, load):
    """The catalog is killed, frozen or cut off, with or without a node that was down before."""
    changing(c, load)
    while time.time() - c.began < 100:
        down, how = rng.choice([[], [rng.choice(c.nodes)]]), rng.choice(["kill", "freeze", "cut"])
        load.note("down", down)
        for p in down:
            p.kill()
        time.sleep(5)
        load.note("no catalog:", how)
        handle = c.isolate(c.members * (how == "cut"))
        for p in c.members:
            {"kill": p.kill, "freeze": p.freeze, "cut": int}[how]()
        time.sleep(4)
        load.note("  still none")
        time.sleep(4)
        c.mend(handle)
        for p in c.members + down:
            p.thaw()
            p.start()
        settle(c, load, how)


def removal(c, load):
    """A large context is removed and added again on cold nodes, while a group's two nodes leave and return."""
    load.do("add", P=6, C=20, N=2500000)
    load.do("add", P=7, C=21, N=500000)
    load.caught_up(120)
    for step in "remove", "again", "again", "remove":
        two = rng.sample(rng.choice(list(c.groups().values())), 2)
        load.note(step, "with", two, "away")
        load.do(step, P=6, C=20)
        time.sleep(rng.uniform(0, 1.5))
        for p in two:
            p.kill()
        two[0].disk()
        time.sleep(5)
        for p in two:
            p.start()
        settle(c, load, step)
        load.note("  caught up", step)
        time.sleep(6)


def lasting(c, load):
    """One process at a time is cut off in some way for long. Read the timeline: the later part should refuse nothing."""
    group = list(c.groups().values())[0]
    plans = [(who, what) for who in ("leader", "node", "front", "worker") for what in ("nodes", "group", "catalog", "fronts", "workers", "publishers")]
    for who, what in plans[seed % 2 :: 2]:
        p = {"leader": c.leader(), "node": group[0], "front": c.fronts[0], "worker": c.workers[0]}[who]
        others = [
            q for q in {"nodes": c.nodes, "group": group, "catalog": c.members, "fronts": c.fronts, "workers": c.workers, "publishers": []}[what] if q is not p
        ]
        if (who, what) == ("worker", "publishers"):
            sh(f"ip -n {p} route add blackhole {HUB}/32")
        elif not others or who == "worker" and what != "catalog" or who == "front" and what in ("fronts", "workers") or who == "node" and what == "workers":
            continue
        load.note(who, "cut from", what)
        handle = c.cut([p], others)
        time.sleep(5)
        load.note("  later:", c.cli("status")[1].splitlines()[0])
        time.sleep(8)
        c.mend(handle)
        sh(f"ip -n {p} route del blackhole {HUB}/32 2>/dev/null; true")
        settle(c, load, what)


def catalog_back(c, load):
    """Every member is rolled back beneath running workers, perhaps with one node, and later gets its true disk again.
    Status requests rightly show the past meanwhile, so only faults of lookups count."""
    while time.time() - c.began < 90:
        others = rng.choice([[], [c.nodes[0]], [c.nodes[0], c.fronts[0]]])
        for p in c.members + others:
            p.freeze()
        for p in c.members + others:
            sh(f"rm -rf {p.dir}.old; cp -a {p.dir} {p.dir}.old")
        for p in c.members + others:
            p.thaw()
        time.sleep(4)
        wipe = rng.random() < 0.5
        load.note("the catalog goes back with", others, "emptied" * wipe)
        for p in c.members + others:
            p.kill()
        for p in c.members + others:
            sh(f"rm -rf {p.dir}.true; mv {p.dir} {p.dir}.true")
            p.disk(None if wipe and p in others else p.dir + ".old")
            p.start()
        time.sleep(9)
        load.note("  the true disks return")
        for p in c.members + others:
            p.kill()
        for p in c.members + others:
            p.disk(p.dir + ".true")
            p.start()
        settle(c, load, "catalog")
        load.do("announce")


def group_lost(c, load):
    """A whole group is rolled back, and then emptied, past the log's reach. It never recovers, and must never be wrong."""
    group = c.groups()[1]
    for p in group:
        p.copy(p.dir + ".old")
    load.do("add", P=6, C=20, N=1000000)
    load.caught_up(90)
    time.sleep(3)
    for source in ".old", None:
        load.note("the group gets", source)
        for p in group:
            p.kill()
        for p in group:
            p.disk(source and p.dir + source)
            p.start()
        time.sleep(15)


def no_publishers(c, load):
    """The only worker loses its way to the publishers for longer than a fetch may take, so some advertisements are superseded."""
    (p,) = c.workers
    while time.time() - c.began < 130:
        load.note("no publishers")
        load.do("add", P=6, C=1, N=200000)
        time.sleep(rng.uniform(0.05, 0.2))
        sh(f"ip -n {p} route add blackhole {HUB}/32")
        time.sleep(rng.uniform(12, 18))
        sh(f"ip -n {p} route del blackhole {HUB}/32")
        load.note("  mended")
        load.caught_up(8)


def rolling(c, load):
    """The members are restarted in turn, the leader last, so that a member that has just started takes over. Read the timeline: nothing should be refused."""
    while time.time() - c.began < 100:
        leader = c.leader()
        load.note("rolling restart, ending with", leader)
        for p in sorted(c.members, key=lambda p: p is leader):
            p.kill(signal.SIGTERM)
            p.start()
            p.ready(60)
        time.sleep(3)


def small(c, load):
    """Small contexts change, convert and are reset while a node copies them, and it, its source, a worker or the leader fails."""
    changing(c, load, bulk=300000)
    while time.time() - c.began < SECONDS:
        copier, source, _ = rng.sample(rng.choice(list(c.groups().values())), 3)
        victim = rng.choice([copier, copier, source, c.leader(), *c.workers])
        load.note(copier, "copies, and", victim, "fails")
        copier.shape("tbf rate 20mbit burst 64k latency 1s")
        restart([copier, rng.choice(c.fronts)], wipe=True)
        for _ in range(2):
            time.sleep(rng.uniform(0.3, 3))
            restart([victim])
        copier.shape()
        settle(c, load, "copy")


def old_pages(c: Cluster, load: Load) -> None:
    """Every small context changes while a node holds copied pages that it has yet to store. Only its overrides can correct those."""
    load.do("quiet", N=1)  # A node flushes, and so can drop overrides, only after seconds without a change, or once a minute.
    for p in range(8):
        load.do("contexts", P=p, N=150)
    load.do("add", P=6, C=20, N=1500000)  # more than the members keep of their log
    assert load.caught_up(120) is not None, "the contexts were not acknowledged"
    copier, *sources = c.nodes
    copier.shape("tbf rate 8mbit burst 64k latency 1s")
    restart([copier], wipe=True)
    deadline = time.time() + 90
    while not copier.metric("hushdex_node_copied_bytes_total") > 5 << 20:
        assert time.time() < deadline, "the node does not copy"
        time.sleep(0.1)
    load.note(copier, "is cut off from its sources")
    handle = c.cut([copier], sources)
    copier.shape()
    for p in range(8):
        load.do("renew", P=p)
    assert load.caught_up(60) is not None, "the new metadata was not acknowledged"
    time.sleep(12)
    assert copier.metric("hushdex_node_missing_slots") > 0, "the copy ended too soon"
    c.mend(handle)
    settle(c, load, "copy")
    # The store refuses pages whose overrides it has dropped, which hides that bug from readers.
    if c.healthy(60) is not None and "pages were read at positions" in Path(copier.log).read_text():
        load.note(copier, fault="overrides-dropped-during-copy")


def degraded(c, load):
    """A group loses two nodes, and then the third. Removals and takedowns must show in the other groups. Any one disk may be all that returns."""
    changing(c, load)
    while time.time() - c.began < SECONDS:
        group, how = rng.sample(rng.choice(list(c.groups().values())), 3), rng.choice(["kill", "cut", "freeze"])
        handles = []
        for some in group[:2], group[2:]:
            load.note(how, some)
            handles.append(c.isolate(some * (how == "cut")))
            for p in some:
                {"kill": p.kill, "freeze": p.freeze, "cut": int}[how]()
            time.sleep(6)
            load.note("  later")
            time.sleep(4)
        load.finish()
        load.takedown()
        load.do("quiet", N=1)
        time.sleep(10)
        load.do("due")
        load.do("sweep", URLs=[c.fronts[0].url] * (how == "kill"))
        time.sleep(2)
        if not all(load.do("lag")):
            load.note(load.do("lag"), fault="acknowledged-without-a-group")
        kept = rng.choice(group)
        load.note("  all return, and only", kept, "has its disk")
        changing(c, load, contexts=10)
        restart([p for p in group if p is not kept], wipe=True)
        for handle in handles:
            c.mend(handle)
        time.sleep(rng.choice([0, 3]))
        kept.thaw()
        kept.start()
        settle(c, load, "degraded")


def restores(c, load):
    """A group, the catalog and everything are restored from the archive, with no provider up. The copy is from before many changes, and perhaps a move."""
    changing(c, load)
    for what in rng.sample(["group", "catalog", "everything"], 3):
        time.sleep(3)
        command(c, load, "archive", "snapshot")
        if rng.random() < 0.6:
            groups = list(c.groups())
            command(c, load, "group", *(["add"] if len(groups) == 2 else ["drain", str(rng.choice(groups))]), *["--wait"] * (rng.random() < 0.6))
        time.sleep(rng.choice([0, 0.3, 6]))
        lost = {"group": rng.choice(list(c.groups().values())), "catalog": c.members, "everything": c.servers()}[what]
        load.note("lost:", what, lost)
        load.do("offline", N=1)
        for p in lost:
            p.freeze()
        for p in lost:
            p.kill()
            p.disk()
        if what != "group":
            restore_catalog(c, *["--nodes-stopped"] * (what == "everything"))
        load.note("  starting")
        restart(lost)
        if rng.random() < 0.5:
            time.sleep(rng.uniform(1, 6))
            restart([c.leader(), *rng.sample(c.nodes, 2)])
        settle(c, load, what)
        load.do("sweep", URLs=[p.url for p in c.nodes[:3]])
        load.do("offline", N=0)
        load.do("announce")
        if c.healthy(90) is None:
            load.note(c.cli("status")[1].split("PROVIDER")[0], fault="not-healthy(C11)")
        command(c, load, "archive", "verify")


def hard_restores(c, load):
    """Restores that meet another fault."""

    def catalog_lost_while_a_group_is_down(group):
        for p in group:
            p.kill()
            time.sleep(4)
        restore_catalog(c)
        restart(c.members)
        time.sleep(rng.choice([0, 5]))
        restart(group[:2])
        restart(group[2:], wipe=True)

    def group_rolled_back_past_a_copy(group):
        for p in group:
            p.copy(p.dir + ".old")
            time.sleep(2)
            command(c, load, "archive", "snapshot")
        time.sleep(4)
        for p in group:
            p.kill()
        for p in group:
            p.disk(rng.choice([None, p.dir + ".old", p.dir + ".old"]))
            p.start()

    def catalog_lost_while_a_group_is_restored(group):
        c.cli("archive", "snapshot", timeout=rng.uniform(0.3, 1))
        restart(group, wipe=True)
        time.sleep(rng.uniform(0.5, 3))
        restore_catalog(c)
        restart(c.members)

    def catalog_restored_beside_nodes_that_are_cut_off(group):
        handle = c.isolate(rng.choice([group, c.nodes[::3] + c.nodes[1::3]]) + c.fronts[:1])
        restore_catalog(c)
        restart(c.members)
        time.sleep(15)
        c.mend(handle)

    changing(c, load)
    faults = [catalog_lost_while_a_group_is_down, group_rolled_back_past_a_copy, catalog_lost_while_a_group_is_restored, catalog_restored_beside_nodes_that_are_cut_off]
    for fault in rng.sample(faults, 4):
        group = rng.sample(rng.choice(list(c.groups().values())), 3)
        load.note(fault.__name__, group)
        fault(group)
        settle(c, load, fault.__name__)
        load.do("sweep", URLs=[p.url for p in group])


def stale_copies(c, load):
    """Gateways, relays and fronts fall behind or start afresh, while the records that gateways hold change."""
    changing(c, load, bulk=1000)
    gateways, relays = [c.all["g0"], c.all["g2"]], [c.all["relay"], c.all["tls-relay"]]
    cuts = [
        ("gateways are cut off", (gateways, c.servers() + relays)),
        ("relays lose a front", (relays, c.fronts[:1])),
        ("gateways lose the nodes", (gateways, c.nodes)),
        ("both fronts lose the catalog", (c.fronts, c.members)),
        ("a zone loses the catalog", (c.fronts[:1] + c.nodes[::3], c.members)),
    ]
    for what, sides in rng.sample(cuts * 2, 10):
        again = rng.choice([[], [], c.fronts[1:], c.fronts, relays])
        load.note(what, again)
        handle = c.cut(*sides)
        time.sleep(rng.choice([1, 3, 12]))
        restart(again, wipe=rng.random() < 0.5)
        time.sleep(1)
        c.mend(handle)
        settle(c, load, what)


def balancer(servers, port, keep):
    """Sends each request to a random server, and takes no streams. Against the rules, it caches the providers' records for some seconds."""
    kept = {}

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward(s, body):
            try:
                reply = DIRECT.open(rng.choice(servers).url + s.path, body, timeout=2)
            except urllib.error.HTTPError as e:
                reply = e
            return reply.status, [(k, v) for k, v in reply.headers.items() if k.lower().startswith(("hushdex", "content-type"))], reply.read()

        def do_POST(s):
            body, slot = s.rfile.read(int(s.headers.get("Content-Length", 0))) or None, int(time.time() / keep)
            cached = s.path.endswith("provider-records")
            try:
                status, headers, text = reply = cached and kept.get(slot) or s.forward(body)
                if cached and status == 200:
                    kept[slot] = reply
                s.send_response(status)
                for header in [*headers, ("Content-Length", len(text))]:
                    s.send_header(*header)
                s.end_headers()
                s.wfile.write(text)
            except (OSError, http.client.HTTPException):
                s.close_connection = True

        do_GET = do_POST

        def log_message(*_):
            pass

    Handler.disable_nagle_algorithm = True
    server = http.server.ThreadingHTTPServer((HUB, port), Handler)
    server.handle_error = lambda *_: None  # readers hang up
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return types.SimpleNamespace(url=f"http://{HUB}:{port}")


def held_providers(c, load):
    """Apps hold the providers' records while those move, are denied and get new numbers. Faults are far enough apart for servers to name providers."""

    def change():
        p, how = rng.randrange(6), rng.choice(["move", "move", "move", "deny", "reset"])
        if how == "move":
            load.do("move", P=p)
        elif how == "reset":
            load.order("provider reset", p, "--forget")
        else:
            load.order("provider deny", p)
            load.order("provider allow", p)
            load.do("announce")

    def pause(some):
        [p.freeze() for p in some]
        time.sleep(rng.choice([5, 14, 23]))
        [p.thaw() for p in some]

    def front_lags():
        handle = c.cut(c.fronts[:1], c.members)
        time.sleep(rng.choice([2, 8]))
        c.mend(handle)

    def front_goes_back():
        c.fronts[0].kill()
        c.fronts[0].disk(rng.choice([None, c.fronts[0].dir + ".old"]))
        c.fronts[0].start()

    def catalog_is_restored():
        restore_catalog(c)
        restart(c.members)

    sleepers = [c.add("gateway", "g3", "--records-mib=0", f"--index={c.fronts[0].url}")]
    for keep in 1, 40:
        between = balancer(c.fronts + c.nodes[:1], PORT + 10 + keep, keep)
        load.reader(f"balanced-{keep}", [between], weight=8, most=20, OnlyGivenURLs=True, Timeout=5 * 10**9)  # its stalls would count as a slow link
        if os.environ.get("JS"):
            sleepers.append(c.add("app", f"app-{keep}", json.dumps({"index": between.url})))
    for p in sleepers:
        load.reader(f"only-gw-{p}", [p], kind="gateway", weight=8, most=20)
    load.repeat(change, (1, 5))
    load.repeat(load.takedown, (0.5, 3))
    command(c, load, "archive", "snapshot")
    c.fronts[0].copy(c.fronts[0].dir + ".old")
    faults = {"apps sleep": lambda: pause(sleepers), "a front sleeps": lambda: pause(c.fronts[:1])}
    faults |= {f.__name__: f for f in (front_lags, front_goes_back, catalog_is_restored)}
    named = lambda: sum(p.metric("hushdex_lookups_naming_providers_total") for p in c.fronts)
    for what in rng.sample(list(faults), len(faults)):
        before = named()
        if not any(time.sleep(1) or named() > before + 1000 for _ in range(60)):
            load.note("before", what, fault="no-provider-named")
        load.note(what)
        faults[what]()
        settle(c, load, what)


def cold_records(c, load):
    """The records far outgrow the cache. Large lookups read them from disk, while contexts are converted and removed and shards move."""
    command(c, load, "catalog", "small-contexts", "0")
    for p in range(8):
        load.do("contexts", P=p, N=1500)
    for p in 4, 5:
        load.do("crowd", P=p, N=1500)
    load.do("add", P=6, C=22, N=200000)
    load.caught_up(90)
    load.do("crowd-share", N=5)
    for name, servers in ("nodes", c.nodes[:3]), ("fronts", c.fronts):
        for all_contexts, held in itertools.product([False, True], [0, 40 << 10]):
            load.reader(f"wide-{name}-{all_contexts}-{held}", servers, weight=2, most=2, Candidates=rng.choice([300, 3000]), AllContexts=all_contexts, RecordsBytes=held)
    restart(c.nodes + c.fronts)  # so that the records are in files
    settle(c, load, "the restart")
    time.sleep(15)
    changing(c, load, contexts=10)
    for order in ["add"], ["drain", "1"]:
        command(c, load, "group", *order, "--wait")
        time.sleep(10)


def credentials(c, load):
    """The credentials and the relay's key are replaced as the manual says. Read the timeline: nothing should be refused. The new ones then restore the catalog."""
    changing(c, load)
    for stage in "rotate", "retire":
        command(c, load, "credentials", stage)
        for p in c.servers():
            p.kill(signal.SIGTERM)
            p.start()
            if not p.ready(60) or c.healthy(60) is None:
                load.note(p, c.cli("status")[1].split("PROVIDER")[0], fault="not-healthy(C11)")
                raise StopIteration
    command(c, load, "key", "rotate")
    time.sleep(5)
    command(c, load, "key", "retire")
    time.sleep(5)
    load.note("lost: catalog")
    restore_catalog(c)
    restart(c.members)
    settle(c, load, "restore")


def growth(c, load):
    """Groups are added and drained, while a node loses its disk and the leader or another node dies."""
    changing(c, load, bulk=300000)
    while time.time() - c.began < SECONDS:
        groups = list(c.groups())
        command(c, load, "group", *(["add"] if len(groups) < rng.choice([2, 3]) else ["drain", str(rng.choice(groups))]))
        time.sleep(rng.uniform(0, 0.6))
        restart([rng.choice(c.nodes)], wipe=True)
        restart([rng.choice([c.leader(), *c.nodes[:2]])])
        settle(c, load, "move")
        while "moving" in c.cli("status")[1].lower() or c.healthy(0) is None:
            time.sleep(0.5)
            if time.time() - c.began > SECONDS + 90:
                return


# With an odd seed each node reads its own store, so that the audit and the sweep reach every replica.
VARIED = dict(cache=2, node_flags=["--prefer-own-zone"] * (seed % 2), catalog_flags=["--log-retention", "1", "--format", "ipni" if seed % 3 == 0 else "compact"])
SCENES = {
    "small": (small, VARIED),
    "old-pages": (old_pages, VARIED | dict(nodes=3, fronts=1, node_flags=["--prefer-own-zone"])),
    "degraded": (degraded, VARIED | dict(nodes=[6, 9][seed // 2 % 2])),
    "restores": (restores, VARIED | dict(spares=3, archive=True)),
    "hard-restores": (hard_restores, VARIED | dict(nodes=[6, 9][seed // 2 % 2], archive=True)),
    "stale-copies": (stale_copies, VARIED),
    "held-providers": (held_providers, VARIED | dict(nodes=3, archive=True)),
    "cold-records": (cold_records, VARIED | dict(nodes=3, spares=3, cache=1)),
    "credentials": (credentials, VARIED | dict(archive=True)),
    "growth": (growth, VARIED | dict(nodes=3, spares=6)),
    "rolling": (rolling, dict(nodes=6)),
    "no-publishers": (no_publishers, dict(nodes=3, workers=1)),
    "catalog-back": (catalog_back, dict(nodes=3)),
    "group-lost": (group_lost, dict(nodes=6, catalog_flags=["--log-retention", "1"])),
    "lasting": (lasting, dict(nodes=6)),
    "fronts": (fronts, dict(nodes=3, catalog_flags=["--log-retention", str([1024, 1][seed % 2])])),
    "twins": (twins, dict(nodes=6, fronts=1, catalog_flags=["--log-retention", "1"])),
    "members": (members, dict(nodes=3, members=[5, 3][seed % 2], catalog_flags=["--log-retention", "1"])),
    "no-catalog": (no_catalog, dict(nodes=6)),
    "removal": (removal, dict(nodes=3, cache=1, catalog_flags=["--log-retention", "32"])),
    "copies": (scenes_copies.copies, VARIED | dict(nodes=3, spares=3, fronts=1, archive=True)),
    "copy-cut-off": (scenes_copies.cut_off, VARIED | dict(nodes=3, fronts=1)),
    "keys": (scenes_keys.keys, VARIED | dict(nodes=3, archive=True)),
    "can-stop": (scenes_stops.can_stop, VARIED | dict(nodes=6, members=[5, 3][seed % 2], archive=seed % 4 > 1)),
    "unequal": (scenes_stops.unequal, VARIED | dict(nodes=3, fronts=1)),
    "upgrade": (scenes_catalog.upgrade, VARIED | dict(nodes=6, archive=seed % 4 > 1, program=scenes_catalog.OLD)),
    "rough-upgrade": (scenes_catalog.rough_upgrade, VARIED | dict(nodes=3, spares=3, archive=seed % 4 > 1, program=scenes_catalog.OLD)),
    "migration": (scenes_catalog.migration, VARIED | dict(nodes=3, fronts=1, archive=seed % 2 == 0, program=scenes_catalog.OLD)),
    "queues": (scenes_catalog.queues, VARIED | dict(nodes=3, fronts=1, worker_flags=["--poll", "24h"])),
}
DRIVER_FLAGS = {"queues": ["-providers", 48, "-ads", 1]}
# A run in which one of these counts of the checker is 0 has not reached what its scene is for.
MUST_COUNT = {
    "copies": ["answers-of-copies", "withheld-content", "withheld-provider"],
    "copy-cut-off": ["answers-of-copies"],
    "keys": ["asked-while-barred", "unauthorized", "answers-of-copies"],
    "can-stop": ["asked-in-calm"],
    "upgrade": ["asked-in-calm"],
    "rough-upgrade": ["answers-of-copies"],
    "migration": ["forgotten"],
    "queues": ["forgotten"],
}
scene, settings = SCENES[sys.argv[1]]
assert settings.get("program") != "", "set OLD_BIN_AB2859B to the folder of that release's program"
with Cluster(**settings) as c:
    load = Load(c, *DRIVER_FLAGS.get(sys.argv[1], []), seed=seed)
    load.every_reader()
    load.relayed_readers()
    load.do("quiet", N=0)
    load.do("rate", N=int(os.environ.get("RATE", 1000)))
    try:
        scene(c, load)
    except StopIteration:
        pass
    load.finish()
    load.do("rate", N=200)
    if scene is not group_lost:
        if c.healthy(60) is None:
            load.note(c.cli("status")[1].split("PROVIDER")[0], fault="not-healthy(C11)")
        load.audit([p for g in c.groups().values() for p in g] + c.fronts[:1])
    result = load.judge("-timeline")
    if scene is catalog_back:
        result["faults"] = {kind: n for kind, n in result["faults"].items() if "(I" not in kind}
missed = [name for name in MUST_COUNT.get(sys.argv[1], []) if not result["counts"].get(name)]
assert result["faults"] or not missed, f"the record has no {missed}"
print("FAULTS" if result["faults"] else "held", result["faults"] or result["counts"]["lookups"])
sys.exit(bool(result["faults"]))
