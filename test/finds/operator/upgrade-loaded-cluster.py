#!/usr/bin/env python3
"""A release's cluster is loaded by its own program, and upgraded by the changelog's steps while its providers are down.

Every hash is compared with a model: before, during and after the conversion to small contexts, after restarts, after the providers have
changed their old contexts, and after the release's backup is restored. The readers are this program's and those of f9691e9.
RELEASE names the commit, and needs OLD_BIN_F9691E9, OLD_BIN_202B94C, OLD_BIN_1F2B03A or OLD_BIN_92966D8. FORMAT=ipni picks that format.
STOP=kill crashes the release. UNDER_WAY=reset or UNDER_WAY=forget leaves it in the middle of a reset.
`find` asks for every hash, and the other readers for one in 100. With FULL=1 they all ask for every hash once, which needs --timeout 1500.
npm's cache must hold the packages of js/, both here and at f9691e9: run `npm ci` once in each."""

import collections
import functools
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from rig import *

RELEASE, FORMAT, UNDER_WAY = os.environ.get("RELEASE", "f9691e9"), os.environ.get("FORMAT", "compact"), os.environ.get("UNDER_WAY")
HAS_FRONTS, HAS_TAKEDOWNS = RELEASE != "92966d8", RELEASE in ("202b94c", "f9691e9")
PROVIDERS, ADS = 24, 400
SIZES = [1] * 60 + [2, 3, 5, 8] * 5 + [15, 16, 17, 40]
POPULAR = hashes("popular", 300)
DENIED = "denied"
# What a gateway and go-libipni say of a takedown.
DENIALS = "410 Gone", "The index's operator has denied this content."
# A reader takes CIDs, and gives what `hushdex find --json` would print for each.
Reader = Callable[[list[str]], list[dict]]

TYPESCRIPT = """
import { readFileSync } from 'node:fs'
import { Hushdex } from 'hushdex'
const index = new Hushdex({ index: process.argv[1], allContexts: true }), cids = readFileSync(0, 'utf8').split('\\n')
const text = bytes => Buffer.from(bytes).toString('base64')
const plain = r => ({ provider: r.provider, addrs: r.addrs, context_id: text(r.contextId), metadata: text(r.metadata) })
await Promise.all(Array.from({ length: 32 }, async () => {
  for (let cid; (cid = cids.pop()); )
    console.log(JSON.stringify(await index.find(cid).then(found => ({ cid, records: found.map(plain) }), e => ({ cid, error: e.message, reason: e.code }))))
}))
"""


@functools.cache
def name_of(h: bytes) -> str:
    return str(Cid(b"\x01\x55" + h))


class Provider:
    """A random chain, and the contexts that it leaves."""

    def __init__(self, c: Cluster, number: int) -> None:
        self.random, self.chain, self.helper = random.Random(number), Chain(Key("provider %d" % number)), Key("helper %d" % number)
        self.id, self.server, self.addr = self.chain.id, c.serve(self.chain), "/dns4/p%d.example/tcp/1" % number
        self.first_addr = self.addr
        self.entries: dict[bytes, set[bytes]] = {}
        self.metadata: dict[bytes, bytes] = {}
        self.extended: set[bytes] = set()
        self.ever: set[bytes] = set()
        self.add(b"large", 400)
        self.add(b"extended", 3, extended=[(self.chain.key, [self.addr], b""), (self.helper, ["/dns4/helper.example/tcp/1"], HTTP)])
        self.extended.add(b"extended")

    def add(self, context: bytes, size: int, **more: list) -> None:
        added = hashes(self.id + str(self.chain.head), size) + self.random.sample(POPULAR, self.random.random() < 0.1)
        repeated = sorted(self.entries.get(context, ()))[:2]
        self.entries.setdefault(context, set()).update(added)
        self.ever.update(added)
        self.describe(context, added + repeated, **more)

    def describe(self, context: bytes, entries: list[bytes] | None = None, **more: list) -> None:
        self.metadata[context] = self.random.choice([BITSWAP, HTTP, BITSWAP + HTTP])
        self.chain.ad(context, entries, metadata=self.metadata[context], addrs=[self.addr], **more)

    def remove(self, context: bytes) -> None:
        del self.entries[context]
        self.extended.discard(context)
        self.chain.ad(context, remove=True, addrs=[self.addr])

    def advertise(self, count: int) -> None:
        for _ in range(count):
            draw, old = self.random.random(), self.random.choice(list(self.entries))
            if self.random.random() < 0.01:
                self.addr = "/dns4/moved.example/tcp/%d" % self.random.randrange(1, 60000)
            if draw < 0.1 and len(self.entries) > 10:
                self.remove(old)
            elif draw < 0.18:
                self.describe(old)
            else:  # The IDs repeat, so contexts also grow, and return after a removal.
                self.add(b"context %d" % self.random.randrange(2 * ADS), self.random.choice(SIZES))


class Model:
    def __init__(self, c: Cluster) -> None:
        self.c, self.providers = c, [Provider(c, i) for i in range(PROVIDERS)]
        self.denied: set[str] = set()
        self.taken_down: set[str] = set()
        # A release drops a provider's content for a reset, so this provider's records may be missing.
        self.resetting: Provider | None = None
        # The first two releases stored the address with which a provider listed itself as an extended provider. Later clients show it, also after a reindex.
        self.own_entries = False
        self.faults: list[str] = []
        self.compared = 0

    def advertise(self, count: int) -> None:
        for p in self.providers:
            p.advertise(count)
            self.c.announce(p.server)
        for p in self.providers:
            self.c.await_state(p.chain.head, seconds=150)

    def expected(self, own_entries: bool = False) -> dict[str, set | str]:
        want: dict[bytes, set] = {h: set() for h in hashes("absent", 200) + [h for p in self.providers for h in sorted(p.ever)]}
        for p in self.providers:
            for context, entries in p.entries.items() if p.id not in self.denied else ():
                for h in entries:
                    want[h].add((p.id, b64(context), b64(p.metadata[context]), p.addr))
                    if context in p.extended:
                        want[h].add((p.helper.id, b64(context), b64(HTTP), "/dns4/helper.example/tcp/1"))
                        if own_entries:
                            want[h].add((p.id, b64(context), b64(p.metadata[context]), p.first_addr))
        return {name_of(h): records for h, records in want.items()} | dict.fromkeys(self.taken_down, DENIED)

    def is_right(self, answer: dict, want: set | str) -> bool:
        if answer.get("error") or want == DENIED:
            return bool(answer.get("error")) and want == DENIED
        got = {(r["provider"], r["context_id"], r["metadata"], *(r["addrs"] or ())) for r in answer.get("records") or ()}
        may_lack = (self.resetting.id, self.resetting.helper.id) if self.resetting else ()
        return got <= want and all(record[0] in may_lack for record in want - got)

    def check(self, when: str, readers: dict[str, Reader], every: int = 1) -> None:
        """Compares all hashes, or one in `every`. A lookup that ends in an error is tried twice more."""
        for name, read in readers.items():
            want = self.expected(self.own_entries and name != "go-libipni")  # It leaves out an own entry that has no metadata.
            asked = list(want)[random.randrange(every) :: every]
            left, wrong, errors = set(asked), [], collections.Counter()
            for pause in 0, 2, 5:
                if left:
                    time.sleep(pause)
                for answer in read(list(left)) if left else ():
                    if answer.get("error") and answer.get("reason") != DENIED and answer["error"] not in DENIALS:
                        errors[answer["error"]] += 1
                        continue
                    left.remove(answer["cid"])
                    if not self.is_right(answer, want[answer["cid"]]):
                        wrong.append((answer, want[answer["cid"]]))
            self.compared += len(asked) - len(left)
            line = "%s, %s: %d asked, %d wrong, %d unanswered" % (when, name, len(asked), len(wrong), len(left))
            print(time.strftime("%X"), line, *wrong[:1], *errors.most_common(2), flush=True)
            self.faults += [line] * bool(wrong or left)


def command(*argv: str, cwd: str | None = None) -> Reader:
    def read(cids: list[str]) -> list[dict]:
        done = subprocess.run(argv, input="\n".join(cids), capture_output=True, text=True, timeout=300, cwd=cwd)
        return [json.loads(line) for line in done.stdout.splitlines()] or [{"error": done.stderr[-500:] or "no output"}]

    return read


def gateway(port: int) -> Reader:
    def read_part(cids: list[str]) -> list[dict]:
        connection, answers = http.client.HTTPConnection("127.0.0.1", port), []
        for cid in cids:
            connection.request("GET", "/cid/" + cid)
            response = connection.getresponse()
            body, answer = response.read(), {"cid": cid}
            if response.status == 200:
                answer["records"] = [
                    {"provider": r["Provider"]["ID"], "addrs": r["Provider"]["Addrs"], "context_id": r["ContextID"], "metadata": r["Metadata"]}
                    for r in json.loads(body)["MultihashResults"][0]["ProviderResults"]
                ]
            elif response.status != 404:
                answer["error"] = "%d %s" % (response.status, response.reason)
            answers.append(answer)
        return answers

    def read(cids: list[str]) -> list[dict]:
        with ThreadPoolExecutor(32) as pool:
            return sum(pool.map(read_part, [cids[i::32] for i in range(32)]), [])

    return read


def start_readers(c: Cluster, version: str, program: str, port: int) -> dict[str, Reader]:
    """Builds one version's clients, and starts its relay and gateways, which keep running through all that follows."""
    source, url, relay = c.root + "/" + version, (c.front_urls or c.find_urls)[0], "http://127.0.0.1:%d" % port
    os.mkdir(source)
    subprocess.run("git -C $SRC archive %s | tar -x" % version, shell=True, cwd=source, check=True)
    subprocess.run(["go", "build", "-trimpath", "-o", "reader", os.path.dirname(os.path.abspath(__file__)) + "/readers/main.go"], cwd=source, check=True)
    subprocess.run("npm ci --offline --ignore-scripts --silent && npm run build", shell=True, cwd=source + "/js", check=True, stdout=subprocess.DEVNULL)
    for i, args in enumerate([("relay", "--index", url), ("gateway", "--index", c.find_urls[0]), ("gateway", "--relay", relay)]):
        c.children.append(subprocess.Popen([program, *args, "--listen", "127.0.0.1:%d" % (port + i)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        wait(args[0], lambda: request("http://127.0.0.1:%d/health" % (port + i))[0], 30, 0.05)
    readers = {
        "find through the relay": command(program, "find", "--json", "--all", "--relay", relay),
        "gateway": gateway(port + 1),
        "gateway through the relay": gateway(port + 2),
        "Go client": command(source + "/reader", url),
        "TypeScript client": command("node", "--input-type=module", "-e", TYPESCRIPT, url, cwd=source + "/js"),
    }
    return {"%s of %s" % (name, version): read for name, read in readers.items()}


def start(c: Cluster, but: str = "") -> None:
    for name in c.named():
        if name != but and not c[name].running():
            c[name].start()
    if but:
        wait("the operator's word, which a restart without a node needs", lambda: c.admin("catalog", "trust", check=False).returncode == 0, 30, 0.05)
        wait("lookups", lambda: len(c.try_records(hashes("any", 50))) == 50, 90, 0.05)
    else:
        wait("Healthy", lambda: c.admin("status", check=False).returncode == 0, 120, 0.05)


def conversion(c: Cluster) -> int | None:
    """Returns how many contexts a running conversion has done."""
    words = c.admin("catalog", "small-contexts").stdout.partition("Converting:")[2].split()
    return int(words[0]) if words else None


def load(c: Cluster, model: Model) -> None:
    for _ in range(4):  # In parts, so that removals meet stored contexts.
        model.advertise(ADS // 4)
    if HAS_TAKEDOWNS:
        model.taken_down = set(list(model.expected())[::150])
        c.admin("content", "deny", *model.taken_down)
        c.admin("content", "allow", *[model.taken_down.pop() for _ in range(20)])
    model.denied.add(model.providers[0].id)
    c.admin("provider", "deny", model.providers[0].id)
    if UNDER_WAY:
        model.resetting = p = model.providers[1]
        p.add(b"last", 3)
        c.publish(p.server)
        p.server.hook = lambda name, handler: name == str(p.chain.entries_of[p.chain.head]) and handler.answer(503)
        c.admin("provider", "reset", *["--forget"] * (UNDER_WAY == "forget"), p.id)
    time.sleep(3)  # The first release's commands do not wait for lookups.
    for p in model.providers:
        p.server.stop()
        p.server.hook = None


def restore(c: Cluster) -> None:
    for p in c.procs:
        p.kill()
        shutil.rmtree(p.dir)
    policy = ["--keep", c.root + "/orders"] if HAS_TAKEDOWNS else ["--accept-rollback"]
    c.run("catalog", "restore", c.root + "/backup", "--dir", c["catalog-1"].dir, "--reindex", "--same-index", "--nodes-stopped", *policy)
    for process in c.procs:
        process.start()
    until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 150, 1) or c.admin("catalog", "open")
    start(c)


def test() -> tuple[list[str], str]:
    c = Cluster().up("--format", FORMAT, *["--fronts", "1"] * HAS_FRONTS, nodes=6, release=os.environ["OLD_BIN_" + RELEASE.upper()])
    model, released = Model(c), os.environ["OLD_BIN_F9691E9"] + "/hushdex"
    find = lambda program: command(program, "find", "--json", "--all", "--index", c.find_urls[0])
    finds = {"find of HEAD": find(HUSHDEX), "find of f9691e9": find(released)}
    others = start_readers(c, "f9691e9", released, PORT + 100) | start_readers(c, "HEAD", HUSHDEX, PORT + 110)
    if FORMAT == "ipni":
        others["go-libipni"] = command(c.root + "/HEAD/reader", c.find_urls[0], c.ingest_urls[0])

    def check(when: str, every: int = 100) -> None:
        model.check(when, finds)
        model.check(when, others, every)

    load(c, model)
    model.check("under the release", {"its own find": find(c.program)})
    if RELEASE == "f9691e9":  # Its gateways take their copy of the records into the upgrade.
        model.check("under the release", {name: read for name, read in others.items() if RELEASE in name}, 100)
    c.admin("catalog", "backup", c.root + "/backup")
    if HAS_TAKEDOWNS:
        shutil.copy(c.dir + "/credentials/admin/orders", c.root + "/orders")

    # The conversion waits while a node is down, so that node holds it at its start, and then in its middle.
    c.upgrade(signal.SIGKILL if os.environ.get("STOP") == "kill" else signal.SIGTERM)
    model.own_entries = RELEASE in ("92966d8", "1f2b03a")
    start(c, but="node-6")
    check("before the conversion")
    c["node-6"].start()
    wait("the conversion", lambda: conversion(c), 120, 0.05)
    c["node-6"].kill()
    check("with the conversion held up")
    held_at = conversion(c)
    c.upgrade()  # This crashes the new program.
    start(c, but="node-6")
    c["node-6"].start()
    wait("the end of the conversion", lambda: model.check("while it goes on", finds) or conversion(c) is None, 150, 0.05)
    start(c)
    check("after the conversion", every=1 if os.environ.get("FULL") else 100)
    c.upgrade(signal.SIGTERM)
    start(c)
    check("after a restart")

    at_backup = set(model.denied), set(model.taken_down)
    c.admin("provider", "allow", model.denied.pop())
    if HAS_TAKEDOWNS:
        c.admin("content", "allow", *[model.taken_down.pop() for _ in range(100)])
    model.check("after `allow`", finds)
    for p in model.providers:
        p.server.start()
    model.advertise(ADS // 4)
    model.resetting = None
    check("after the providers' changes")

    model.denied, model.taken_down = at_backup
    restore(c)
    check("after restoring the release's backup")
    seen = "%d answers compared for %d hashes, with the conversion held at %s contexts" % (model.compared, len(model.expected()), held_at)
    return model.faults, "; ".join([seen, *model.faults[:3]])


main(test)
