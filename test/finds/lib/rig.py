"""A cluster of separate hushdex processes on loopback,
a small IPNI publisher, and lookups through `hushdex find`."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from keys import Key
from processes import Process, spawn
from blocks import *
from script import *


def text(cid):
    return str(Cid(cid))


def cids(multihashes):
    return [text(b"\x01\x55" + m) for m in multihashes]


class Publisher:
    """Serves one chain over HTTP. Blocks named in `missing` get 404, and with `down` set everything gets 503."""

    def __init__(self, cluster, name):
        self.cluster, self.key, self.port = cluster, Key(name), cluster.port()
        self.id, self.blocks, self.missing, self.head, self.entries = self.key.id, {}, set(), None, {}
        self.down, self.empty, self.delay, self.served_head = False, False, 0, None
        owner = self

        class Handler(QuietHandler):
            wbufsize = 1 << 16

            def do_GET(self):
                time.sleep(owner.delay)
                self.reply(*owner.answer(self.path.split("?")[0]))

        self.server = QuietServer(self.port, Handler).start()

    def answer(self, path):
        name = path.rsplit("/", 1)[1]
        if self.down:
            return 503, b""
        if path == "/ipni/v1/ad/head":
            head = self.served_head or self.head
            if self.empty or not head:
                return 204, b""
            return 200, signed_head(self.key, head)
        if name in self.blocks and name not in self.missing:
            return 200, self.blocks[name]
        return 404, b""

    def store(self, value):
        block = dagjson(value)
        cid = link_to(block, DAG_JSON)
        self.blocks[text(cid)] = block
        return cid

    def add(self, context, multihashes=(), remove=False, provider=None, signer=None, addr="/dns4/example.org/tcp/4001"):
        """Appends an advertisement, and returns its CID."""
        provider, signer, entries = (provider or self.key).id, signer or self.key, None
        for at in range(0, len(multihashes), 16384):
            chunk = {"Entries": list(multihashes[at : at + 16384])}
            if entries:
                chunk["Next"] = entries
            entries = self.store(chunk)
        entries, metadata = entries or NO_ENTRIES, b"" if remove else b"\x80\x12"
        self.head = self.store(advertisement(signer, provider, self.head, entries, context.encode(), [addr], metadata, remove))
        self.entries[text(self.head)] = text(entries)
        return text(self.head)

    def multiaddr(self):
        return "/ip4/127.0.0.1/tcp/%d/http" % self.port

    def announce(self):
        return fetch(self.cluster.ingest() + "/announce", *json_announce(text(self.head), with_peer(http_addr(self.port), self.key)))

    def publish(self, *args, **options):
        """Appends an advertisement, and waits for its acknowledgement."""
        ad = self.add(*args, **options)
        wait("an announce to be taken", lambda: self.announce()[0] == 204)
        self.cluster.await_state(ad, "acknowledged")
        return ad

    def await_unordered(self, provider):
        """Waits until the chain waits for the operator's word on its order. Returns what is wrong with that, or ""."""
        c, command = self.cluster, "`hushdex provider accept %s`" % self.id
        said = lambda: c.admin("provider", "status", self.id, must=False, quiet=True).stdout
        if not until(lambda: command in said(), 20, 0.2):
            return "the chain's status does not name the command: " + said()
        if command not in str([p.get("last_error") for p in c.status()["providers"] if p["id"] == provider.id]):
            return "the provider's status does not name the command"
        return "" if c.state(text(self.head)) == "waiting" else "the chain's head is " + c.state(text(self.head))

    def take_for_older(self, *providers):
        """Gives the operator's word that this waiting chain is older than the others. All providers that it has content of must be named."""
        ids = [p.id for p in providers]
        if self.cluster.admin("provider", "reset", "--forget", *ids, must=False).returncode == 0:
            raise SetupFailed("the rebuild ordered the chains without acceptance")
        self.cluster.admin("provider", "reset", "--forget", "--accept", *ids)


class Proc(Process):
    def __init__(self, cluster, role, name, flags):
        super().__init__(role, name, cluster.path(name), cluster.port(2), flags)
        self.cluster = cluster

    def start(self, *more):
        c = self.cluster
        argv = [c.bin, *self.args(c.credentials, c.catalog()), *more]
        if self.role in ("node", "front") and c.has_cache_flag():
            argv += ["--cache-mib", "32"]
        self.child = spawn(argv, self.log)
        return self

    def stop(self, number=signal.SIGTERM):
        self.cluster.stop([self], number)

    def ready(self):
        return fetch(self.url + "/ready")


class Cluster:
    def __init__(self, nodes=3, members=3, fronts=0, workers=1, worker_flags=("--open",), member_flags=(), program=None):
        self.dir, self.next_port, self.bin = tempfile.mkdtemp(prefix="hushdex-"), PORT, program or HUSHDEX
        self.credentials, self.procs, self.others, self.cache_flags = os.path.join(self.dir, "credentials"), [], [], {}
        CLUSTERS.append(self)
        self.plain("credentials", "--dir", self.credentials)
        self.members = [self.plan("catalog", ["--nodes", str(nodes), *member_flags]) for _ in range(members)]
        self.workers = [self.plan("ingest", ["--allow-private", *worker_flags]) for _ in range(workers)]
        self.nodes, self.fronts = [], []
        self.plan_nodes(nodes)
        self.fronts = [self.plan("front", ["--zone", "abc"[i % 3]]) for i in range(fronts)]

    def has_cache_flag(self):
        if self.bin not in self.cache_flags:
            self.cache_flags[self.bin] = "--cache-mib" in self.plain("node", "--help").stdout
        return self.cache_flags[self.bin]

    def port(self, count=1):
        self.next_port += count
        return self.next_port - count

    def plan(self, role, flags):
        self.procs.append(Proc(self, role, "%s-%d" % (role, 1 + sum(p.role == role for p in self.procs)), flags))
        return self.procs[-1]

    def plan_nodes(self, count):
        for _ in range(count):
            self.nodes.append(self.plan("node", ["--zone", "abc"[len(self.nodes) % 3]]))
        return self.nodes[len(self.nodes) - count :]

    def add_spares(self, count):
        spares = [p.start() for p in self.plan_nodes(count)]
        wait("the spares", lambda: {p.name for p in spares} <= {n["name"] for n in self.status().get("nodes") or []})
        return spares

    def start(self, procs=None):
        for p in self.procs if procs is None else procs:
            if not p.running():
                p.start()
        return self

    def stop(self, procs, number=signal.SIGTERM):
        for p in procs:
            p.signal(number)
            p.signal(signal.SIGCONT)
        for p in procs:
            if p.child:
                try:
                    p.child.wait(20)
                except subprocess.TimeoutExpired:
                    p.child.kill()
                    p.child.wait()

    def close(self):
        self.stop(self.procs, signal.SIGKILL)
        for child in self.others:
            child.kill()
            child.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def catalog(self):
        return ",".join(m.mesh for m in self.members)

    def ingest(self):
        return next(w.url for w in self.workers if w.running())

    def path(self, name):
        return os.path.join(self.dir, name)

    def orders(self):
        return os.path.join(self.credentials, "admin", "orders")

    def plain(self, *args, input=None, timeout=120):
        try:
            return subprocess.run([self.bin, *args], input=input or "", capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(args, 124, "", "no end after %d s" % timeout)

    def spawn(self, *args):
        """Starts an operator's command, and does not wait for it."""
        self.others.append(
            subprocess.Popen(
                [self.bin, *args, "--catalog", self.catalog(), "--credentials", self.credentials],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                stdin=subprocess.DEVNULL,
                text=True,
            )
        )
        return self.others[-1]

    def admin(self, *args, must=True, quiet=False, **options):
        r = self.plain(*args, "--catalog", self.catalog(), "--credentials", self.credentials, **options)
        if not quiet:
            shown = " | ".join(l for l in (r.stdout + r.stderr).splitlines() if not l.startswith("No backup has this change"))
            say("$ hushdex", " ".join(args).replace(self.dir + "/", "")[:200], "-> exit", r.returncode, shown[:900])
        if must and r.returncode:
            raise SetupFailed("hushdex %s: %s" % (" ".join(args[:2]), r.stderr))
        return r

    def status(self):
        r = self.admin("status", "--json", must=False, quiet=True)
        try:
            return json.loads(r.stdout)
        except ValueError:
            return {"problems": [r.stderr]}

    def healthy(self, timeout=60):
        wait("status to be Healthy", lambda: not self.status().get("problems"), timeout)
        return self

    def state(self, ad):
        status, body = fetch(self.ingest() + "/sync/status/ad/" + ad)
        return json.loads(body)["State"] if status == 200 else "HTTP %d" % status

    def await_state(self, ad, state, timeout=60):
        wait("an advertisement to be " + state, lambda: self.state(ad) == state, timeout, 0.05)

    def lookup(self, multihashes, via=None, flags=()):
        """Returns, for each hash, the set of its providers, or the error as text."""
        whole = [] if via else [p.url for p in self.fronts + self.nodes if p.running()]
        urls = [word for url in whole or [p.url for p in via or []] for word in ("--index", url)]
        r = naming_if_needed(lambda more: self.plain("find", "--json", *urls, *flags, *more, input="\n".join(cids(multihashes))), whole)
        lines = [json.loads(line) for line in r.stdout.splitlines()]
        answers = [l.get("reason") or l["error"] if l.get("error") else {p["provider"] for p in l["records"]} for l in lines]
        return answers + ["failed: " + r.stderr.strip()[:200]] * (len(multihashes) - len(answers))

    def count(self, multihashes, provider, **options):
        """Counts the hashes that are found at a provider, that are absent, and that give each error."""
        counts = {}
        for answer in self.lookup(multihashes, **options):
            kind = answer if isinstance(answer, str) else "found" if provider.id in answer else "absent"
            counts[kind] = counts.get(kind, 0) + 1
        return counts

    def restore(self, backup, *flags):
        """Steps 1 to 4 of docs/catalog.md, "Backup and restore"."""
        self.stop(self.nodes + self.fronts)
        self.stop(self.members)
        for p in self.members + (self.nodes + self.fronts if "--reindex" in flags else []):
            p.wipe()
        r = self.plain("catalog", "restore", backup, "--dir", self.members[0].dir, *flags)
        say(
            "$ hushdex catalog restore",
            " ".join(flags).replace(self.dir + "/", ""),
            "-> exit",
            r.returncode,
            r.stderr.strip().replace(self.dir + "/", "")[-300:],
        )
        if r.returncode:
            raise SetupFailed("restore: " + r.stderr)
        self.start(self.members)
        self.start()

    def open(self, timeout=40):
        """Step 4: repeats `catalog open`, without --force, until it succeeds. Returns whether it did."""
        end = time.time() + timeout
        while True:
            r = self.admin("catalog", "open", must=False, quiet=True)
            if r.returncode == 0 or time.time() > end:
                say("$ hushdex catalog open -> exit", r.returncode, (r.stdout + r.stderr).strip())
                return r.returncode == 0
            time.sleep(0.5)


CLUSTERS = []


def main(test):
    """Runs test, which returns whether the bug showed and a line that says what was seen."""
    sys.exit(conclude(test, lambda: [c.close() for c in CLUSTERS]))
