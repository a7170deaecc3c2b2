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
    c.shut_down("front-2")
    time.sleep(2)
    if not CONTROL:
        c[leader := c.await_leader()].kill()
        time.sleep(3)
        c[leader].start()
    expect(lambda: not until(lambda: c.status().get("rules", 0) >= 7, 15, 0.5), "the version rose before the last front had tried the new program")
    c.start_with(c.released, "front-2")
    expect(lambda: request(c["front-2"].url + "/ready")[0] == 200, "the front cannot go back", 30)
    c.roll("front-2")


def returning_node() -> None:
    """An old node that was given up on wakes, with a catalog and then without. It may refuse, but not answer wrongly."""
    c, p = cluster("--format", os.environ.get("FORMAT", "compact"), "--fronts", "1")
    stale = "node-3", "front-1"
    c.roll(*c.all_but(*stale))
    for name in stale:
        c[name].signal(signal.SIGSTOP)
    wait("the rise", lambda: c.admin("catalog", "raise-version", check=False).returncode == 0, 30, 0.05)
    everywhere, answered = c.find_urls, set()

    def ask_the_old(always: str, never: str) -> None:
        for name in stale:
            c.listing["find"] = [c[name].url]
            with p.throughout(always, never):
                time.sleep(4)
                answered.update([name] * any(p.look()))
        c.listing["find"] = everywhere

    def wake(number: int = signal.SIGCONT) -> None:
        for name in stale:
            c[name].signal(number)

    change(p, "second", remove="gone")
    for member in c.named("catalog"):
        c[member].kill()
    wake()
    ask_the_old("first second", "gone")
    say("without a catalog, these answered:", answered)
    for name in stale:
        c[name].kill()
        c[name].start()
    ask_the_old("first second", "gone")
    for member in c.named("catalog"):
        c[member].start()
    c.admin("catalog", "trust", check=False)
    change(p, "third", remove="second")
    p.forget()
    ask_the_old("first third", "gone second")
    say("with one, these answered:", answered)
    c.roll(*stale)
    c.expect_healthy()
    p.shows("first third")


def going_back() -> None:
    """Two members and a node go back while the last worker's report makes the version rise. Whichever wins, nothing may be lost."""
    c, p = cluster()
    c.roll(*c.all_but("ingest-2"))
    time.sleep(3)
    back = [*set(c.named("catalog")) - {c.await_leader()}, "node-1"]
    with p.throughout("first"):
        c.shut_down("ingest-2")
        for name in back:
            c[name].signal(signal.SIGSTOP)
        c.start_with(HUSHDEX, "ingest-2")
        time.sleep(0.3)
        for name in back:
            c[name].signal(signal.SIGCONT)
        time.sleep(0.02)
        for name in back:
            c[name].kill()
        c.start_with(c.released, *back)
        time.sleep(8)
        say("the version is", c.status().get("rules"), "and these run:", [name for name in back if c[name].running()])
        c.shut_down(*back)
        c.start_with(HUSHDEX, *back)
        c.await_version(8)
        change(p, "second", remove="gone")
    c.expect_healthy()
    p.shows("first second")


def move() -> None:
    """A group is drained while its nodes, and the others', run different programs."""
    c, p = cluster("--format", os.environ.get("FORMAT", "compact"), nodes=6)
    many = hashes("many", 100000)
    p.ad("many", entries=many)
    p.publish()
    with p.throughout("first"):
        c.roll("catalog-1", "catalog-2", "node-1", "node-5", "ingest-1")
        c["node-2"].signal(signal.SIGSTOP)
        c.admin("group", "drain", "2")
        change(p, "second", remove="gone")
        c.roll("catalog-3", "node-4")
        c["node-2"].signal(signal.SIGCONT)
        say("moving:", c.status().get("moving"))
        c.roll("node-3", "node-6", "ingest-2", "node-2")
        c.await_version(8)
        expect(lambda: not c.status().get("moving"), "the move does not end", 90)
    c.expect_healthy()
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
    return c, p, ["catalog", "restore", "--archive", url, "--credentials", c.dir + "/credentials", "--dir", c["catalog-1"].dir, "--nodes-stopped"]


def restore_all(c: MixedCluster, program: str, restore: list[str]) -> None:
    c.wipe(*c.named("catalog"), *c.named("node"))
    for worker in c.workers:
        worker.kill()
    c.program = program
    c.run(*restore)
    c.start_with(program, *c.named())


def reindex(c: MixedCluster, orders: str) -> None:
    restore_all(c, c.released, ["catalog", "restore", c.root + "/backup", "--dir", c["catalog-1"].dir, "--reindex", "--nodes-stopped", "--keep", orders])


def use_empty_archive(c: MixedCluster, old: str) -> str:
    url = "file://" + tempfile.mkdtemp()
    for process in c.procs:
        process.argv = [url if word == old else word for word in process.argv]
    return url


def cids_of(p: Provider, label: str) -> list[str]:
    return [str(Cid(b"\x01\x55" + h)) for h in p.hashes(label)]


def archive() -> None:
    """The release restores what was archived before the rise. After another upgrade, the new program restores across the rise."""
    c, p, restore = archived()
    restore_all(c, c.released, restore)
    p.shows("first second third", 60)
    change(p, "fourth", remove="second")
    c.program = HUSHDEX
    c.roll(*c.named())
    c.await_version(8)
    change(p, "fifth", remove="third")
    restore_all(c, HUSHDEX, restore)
    p.shows("first fourth fifth", 60)
    c.expect_healthy()


def until_before() -> None:
    """The new program goes back to a point before the rise."""
    c, p, restore = archived()
    point = c.status()["acknowledged"]
    c.roll("ingest-2")
    c.await_version(8)
    change(p, "fourth", remove="second")
    restore_all(c, HUSHDEX, [*restore[:-1], "--until", str(point), "--into", use_empty_archive(c, restore[3]), "--same-index"])
    p.shows("first second third", 60)
    c.admin("ingest", "resume")
    p.shows("first third fourth", 60)


def way_back() -> None:
    """After the rise, the release must refuse the archive and the orders, and leave the cluster alone. Its reindex must undo no takedown unasked."""
    c, p, restore = archived()
    c.back_up()
    shutil.copy(orders := c.dir + "/credentials/admin/orders", c.root + "/old-orders")
    c.roll("ingest-2")
    c.await_version(8)
    change(p, "fourth", remove="second")
    c.admin("content", "deny", *cids_of(p, "third"))
    c.program = c.released
    shutil.move(orders, c.root + "/orders")  # as the release advises, since it cannot read them
    for source in restore[2:6], [c.root + "/backup", "--reindex", "--keep", c.root + "/orders"]:
        done = c.run("catalog", "restore", *source, "--dir", tempfile.mkdtemp(), "--nodes-stopped", check=False)
        expect(lambda: done.returncode and "use the release that wrote it" in done.stderr, "the release says: " + done.stdout + done.stderr)
    c.program = HUSHDEX
    change(p, "fifth")
    p.server.stop()
    use_empty_archive(c, restore[3])
    reindex(c, c.root + "/old-orders")
    with p.throughout(never="gone second third"):
        time.sleep(10)
        expect(lambda: c.admin("catalog", "open", "--force", check=False).returncode, "the index opens without the takedown")
        c.admin("content", "deny", *cids_of(p, "third"))
        p.server.start()
        wait("the opening", lambda: c.admin("catalog", "open", "--accept-rollback", check=False).returncode == 0, 90, 0.05)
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
    c.open(60, 0.05, check=True)
    p.shows("first second", 20)
    banned.shows("")


def readers() -> None:
    """In format ipni, go-libipni's reader and readers behind either program's relay get content that moves, after each process's turn."""
    c, p = cluster("--format", "ipni", "--fronts", "2")
    fronts, stock, wanted = c.front_urls, c.root + "/reader", cids_of(p, "first")
    subprocess.run(["go", "build", "-o", stock, os.path.dirname(os.path.abspath(__file__)) + "/readers/main.go"], cwd=os.environ["SRC"], check=True)
    commands = [[stock, url, worker] for url, worker in zip([fronts[0], c.find_urls[0]], c.ingest_urls)]
    for port, program in (PORT + 100, c.released), (PORT + 101, HUSHDEX):
        relay, report = "http://127.0.0.1:%d" % port, c.status()
        c.children.append(spawn([program, "relay", "--index", ",".join(fronts), "--listen", "127.0.0.1:%d" % port], c.root + "/relays.log"))
        wait("the relay", lambda: request(relay + "/ready")[0] == 200, 30, 0.05)
        pins = (c.released, "pin"), (HUSHDEX, "named_pin" if program == HUSHDEX else "pin")
        commands += [[find, "find", "--json", "--relay", relay, "--pin", report[pin]] for find, pin in pins]
    context = "first"
    for name in random.Random(1).sample(list(c.named()), len(c.named())):
        c.roll(name)
        p.add("first", into=name)
        p.remove(context)
        c.announce(p.server)
        for argv in commands:
            done = subprocess.run(argv, input="\n".join(wanted), capture_output=True, text=True)
            found = sum(bool(json.loads(line).get("records")) for line in done.stdout.splitlines())
            expect(lambda: found == len(wanted), "after %s, %s says %s" % (name, argv, done.stdout[:300] + done.stderr))
        context = name
    c.await_version(8)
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
    c.children.append(old := subprocess.Popen([c.released, *command, *c.where], stdout=subprocess.DEVNULL))
    wait("the import", asked.is_set, 30, 0.05)
    with p.throughout("first second"):
        c.roll(*c.named(), ready="/health")
        c.await_version(8)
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
