#!/usr/bin/env python3
"""A rolling upgrade from ab2859b0 meets another event, which MODE names. Each has a function below, and the default is `election`."""

import random

from rolling import *


def cluster(*flags: str, nodes: int = 3) -> tuple[MixedCluster, Provider]:
    c = MixedCluster(os.environ["OLD_BIN_AB2859B"], *flags, nodes=nodes)
    p = Provider(c)
    p.add("first")
    p.add("gone")
    p.publish()
    return c, p


def change(p: Provider, label: str, remove: str = "") -> None:
    if remove:
        p.remove(remove)
    p.add(label)
    p.publish()


def election() -> None:
    """The leader dies while the last old front is stopped. That front must still be able to go back."""
    c, p = cluster("--fronts", "2")
    c.roll(*c.all_but("front-2"))
    time.sleep(3)
    c.stop("front-2")
    time.sleep(2)
    if not CONTROL:
        c.kill(leader := c.leader())
        time.sleep(3)
        c.start(leader)
    expect(lambda: not until(lambda: c.report().get("rules") == 7, 15, 0.5), "the version rose before the last front had tried the new program")
    c.start_with(c.released, "front-2")
    expect(lambda: request(c.url("front-2") + "/ready")[0] == 200, "the front cannot go back", 30)
    c.roll("front-2")


def returning_node() -> None:
    """An old node that was given up on wakes, with a catalog and then without. It may refuse, but not answer wrongly."""
    c, p = cluster("--format", os.environ.get("FORMAT", "compact"), "--fronts", "1")
    stale = "node-3", "front-1"
    c.roll(*c.all_but(*stale))
    for name in stale:
        c.signal(name, signal.SIGSTOP)
    need(lambda: c.admin("catalog", "raise-version", check=False).returncode == 0, 30, "the rise")
    everywhere, answered = c.info["find"], set()

    def ask_the_old(always: str, never: str) -> None:
        for name in stale:
            c.info["find"] = [c.url(name)]
            with p.throughout(always, never):
                time.sleep(4)
                answered.update([name] * any(p.look()))
        c.info["find"] = everywhere

    def wake(number: int = signal.SIGCONT) -> None:
        for name in stale:
            c.signal(name, number)

    change(p, "second", remove="gone")
    for member in c.named("catalog"):
        c.kill(member)
    wake()
    ask_the_old("first second", "gone")
    say("without a catalog, these answered:", answered)
    for name in stale:
        c.kill(name)
        c.start(name)
    ask_the_old("first second", "gone")
    for member in c.named("catalog"):
        c.start(member)
    c.admin("catalog", "trust", check=False)
    change(p, "third", remove="second")
    p.forget()
    ask_the_old("first third", "gone second")
    say("with one, these answered:", answered)
    c.roll(*stale)
    c.await_healthy()
    p.shows("first third")


def going_back() -> None:
    """Two members and a node go back while the last worker's report makes the version rise. Whichever wins, nothing may be lost."""
    c, p = cluster()
    c.roll(*c.all_but("ingest-2"))
    time.sleep(3)
    back = [*set(c.named("catalog")) - {c.leader()}, "node-1"]
    with p.throughout("first"):
        c.stop("ingest-2")
        for name in back:
            c.signal(name, signal.SIGSTOP)
        c.start_with(HUSHDEX, "ingest-2")
        time.sleep(0.3)
        for name in back:
            c.signal(name, signal.SIGCONT)
        time.sleep(0.02)
        for name in back:
            c.kill(name)
        c.start_with(c.released, *back)
        time.sleep(8)
        say("the version is", c.report().get("rules"), "and these run:", list(filter(c.alive, back)))
        c.stop(*back)
        c.start_with(HUSHDEX, *back)
        c.await_version(7)
        change(p, "second", remove="gone")
    c.await_healthy()
    p.shows("first second")


def move() -> None:
    """A group is drained while its nodes, and the others', run different programs."""
    c, p = cluster("--format", os.environ.get("FORMAT", "compact"), nodes=6)
    many = hashes("many", 100000)
    p.ad("many", entries=many)
    p.publish()
    with p.throughout("first"):
        c.roll("catalog-1", "catalog-2", "node-1", "node-5", "ingest-1")
        c.signal("node-2", signal.SIGSTOP)
        c.admin("group", "drain", "2")
        change(p, "second", remove="gone")
        c.roll("catalog-3", "node-4")
        c.signal("node-2", signal.SIGCONT)
        say("moving:", c.report().get("moving"))
        c.roll("node-3", "node-6", "ingest-2", "node-2")
        c.await_version(7)
        expect(lambda: not c.report().get("moving"), "the move does not end", 90)
    c.await_healthy()
    p.shows("first second")
    expect(lambda: c.found(many[::100], p.id) == 1000, "entries are missing")


def archived() -> tuple[MixedCluster, Provider, list[str]]:
    """Returns a cluster in which new programs have written an archive and its copies, while one old worker holds the rise."""
    url = "file://" + tempfile.mkdtemp()
    c, p = cluster("--archive", url, "--format", os.environ.get("FORMAT", "compact"))
    c.roll(*c.all_but("ingest-2"))
    change(p, "second", remove="gone")
    c.admin("provider", "quota", p.id, "--contexts", "123")
    c.admin("archive", "snapshot")
    change(p, "third")
    return c, p, ["catalog", "restore", "--archive", url, "--credentials", c.dir + "/credentials", "--dir", c.procs["catalog-1"]["dir"], "--nodes-stopped"]


def restore_all(c: MixedCluster, program: str, restore: list[str]) -> None:
    c.wipe(*c.named("catalog"), *c.named("node"))
    for name in c.named("ingest"):
        c.kill(name)
    c.old = None if program == HUSHDEX else program
    c.run(*restore)
    c.start_with(program, *c.procs)


def reindex(c: MixedCluster, orders: str) -> None:
    restore_all(
        c, c.released, ["catalog", "restore", c.tmp + "/backup", "--dir", c.procs["catalog-1"]["dir"], "--reindex", "--nodes-stopped", "--keep", orders]
    )


def use_empty_archive(c: MixedCluster, old: str) -> str:
    url = "file://" + tempfile.mkdtemp()
    for process in c.procs.values():
        process["argv"] = [url if word == old else word for word in process["argv"]]
    return url


def cids_of(p: Provider, label: str) -> list[str]:
    return [str(Cid(b"\x01\x55" + h)) for h in p.hashes(label)]


def archive() -> None:
    """The release restores what was archived before the rise. After another upgrade, the new program restores across the rise."""
    c, p, restore = archived()
    restore_all(c, c.released, restore)
    p.shows("first second third", 60)
    change(p, "fourth", remove="second")
    c.old = None
    c.roll(*c.procs)
    c.await_version(7)
    change(p, "fifth", remove="third")
    restore_all(c, HUSHDEX, restore)
    p.shows("first fourth fifth", 60)
    c.await_healthy()


def until_before() -> None:
    """The new program goes back to a point before the rise."""
    c, p, restore = archived()
    point = c.report()["acknowledged"]
    c.roll("ingest-2")
    c.await_version(7)
    change(p, "fourth", remove="second")
    restore_all(c, HUSHDEX, [*restore[:-1], "--until", str(point), "--into", use_empty_archive(c, restore[3]), "--same-index"])
    p.shows("first second third", 60)
    c.admin("ingest", "resume")
    p.shows("first third fourth", 60)


def way_back() -> None:
    """After the rise, the release must refuse the archive and the orders, and leave the cluster alone. Its reindex must undo no takedown unasked."""
    c, p, restore = archived()
    c.back_up()
    shutil.copy(orders := c.dir + "/credentials/admin/orders", c.tmp + "/old-orders")
    c.roll("ingest-2")
    c.await_version(7)
    change(p, "fourth", remove="second")
    c.admin("content", "deny", *cids_of(p, "third"))
    c.old = c.released
    shutil.move(orders, c.tmp + "/orders")  # as the release advises, since it cannot read them
    for source in restore[2:6], [c.tmp + "/backup", "--reindex", "--keep", c.tmp + "/orders"]:
        done = c.run("catalog", "restore", *source, "--dir", tempfile.mkdtemp(), "--nodes-stopped", check=False)
        expect(lambda: done.returncode and "use the release that wrote it" in done.stderr, "the release says: " + done.stdout + done.stderr)
    c.old = None
    change(p, "fifth")
    p.server.stop()
    use_empty_archive(c, restore[3])
    reindex(c, c.tmp + "/old-orders")
    with p.throughout(never="gone second third"):
        time.sleep(10)
        expect(lambda: c.admin("catalog", "open", "--force", check=False).returncode, "the index opens without the takedown")
        c.admin("content", "deny", *cids_of(p, "third"))
        p.server.start()
        need(lambda: c.admin("catalog", "open", "--accept-rollback", check=False).returncode == 0, 90, "the opening")
        p.labels.remove("third")
        p.shows("first fourth fifth", 20)


def backup() -> None:
    """The release restores a backup and orders that new programs wrote before the rise."""
    c, p = cluster()
    c.roll(*c.all_but("ingest-2"))
    change(p, "second", remove="gone")
    c.back_up()
    banned = Provider(c)
    banned.add("theirs")
    banned.publish()
    banned.order("deny")
    reindex(c, c.dir + "/credentials/admin/orders")
    c.open()
    p.shows("first second", 20)
    banned.shows("")


def readers() -> None:
    """In format ipni, go-libipni's reader and readers behind either program's relay get content that moves, after each process's turn."""
    c, p = cluster("--format", "ipni", "--fronts", "2")
    fronts, stock, wanted = c.info["front"], c.tmp + "/reader", cids_of(p, "first")
    subprocess.run(["go", "build", "-o", stock, os.path.dirname(os.path.abspath(__file__)) + "/readers/main.go"], cwd=os.environ["SRC"], check=True)
    commands = [[stock, url, worker] for url, worker in zip([fronts[0], c.info["find"][0]], c.info["ingest"])]
    for port, program in (PORT + 100, c.released), (PORT + 101, HUSHDEX):
        relay, report = "http://127.0.0.1:%d" % port, c.report()
        c.commands.append(spawn([program, "relay", "--index", ",".join(fronts), "--listen", "127.0.0.1:%d" % port], c.tmp + "/relays.log"))
        need(lambda: request(relay + "/ready")[0] == 200, 30, "the relay")
        pins = (c.released, "pin"), (HUSHDEX, "named_pin" if program == HUSHDEX else "pin")
        commands += [[find, "find", "--json", "--relay", relay, "--pin", report[pin]] for find, pin in pins]
    context = "first"
    for name in random.Random(1).sample(list(c.procs), len(c.procs)):
        c.roll(name)
        p.add("first", into=name)
        p.remove(context)
        c.announce(p.server)
        for argv in commands:
            done = subprocess.run(argv, input="\n".join(wanted), capture_output=True, text=True)
            found = sum(bool(json.loads(line).get("records")) for line in done.stdout.splitlines())
            expect(lambda: found == len(wanted), "after %s, %s says %s" % (name, argv, done.stdout[:300] + done.stderr))
        context = name
    c.await_version(7)
    p.awaits(p.chain.head)


def importing() -> None:
    """The release's import is cut short by the rise. The index must refuse until the new command has finished it."""
    c = MixedCluster(os.environ["OLD_BIN_AB2859B"])
    p = Provider(c)
    p.add("first")
    asked, release = p.hold_entries(p.add("second"))
    listed = {
        "AddrInfo": {"ID": p.id},
        "Publisher": {"ID": p.id, "Addrs": ["/ip4/127.0.0.1/tcp/%d/http" % p.server.port]},
        "LastAdvertisement": {"/": str(p.chain.head)},
    }

    class Indexer(QuietHandler):
        def do_GET(self):
            self.reply(200, json.dumps([listed] if self.path.split("?")[0].endswith("/providers") else listed).encode())

    QuietServer(PORT + 100, Indexer).start()
    command = ["provider", "import", "http://127.0.0.1:%d" % (PORT + 100), "--earlier", "none"]
    c.commands.append(old := subprocess.Popen([c.released, *command, *c.where], stdout=subprocess.DEVNULL))
    need(asked.is_set, 30, "the import")
    with p.throughout("first second"):
        c.roll(*c.procs, ready="/health")
        c.await_version(7)
        expect(lambda: old.poll(), "the release's command has not failed", 60)
        release()
        c.admin(*command)
    p.shows("first second")


def test() -> tuple[bool, str]:
    try:
        globals()[os.environ.get("MODE", "election")]()
    except Broken as e:
        return True, str(e)
    return False, "it held"


main(test)
