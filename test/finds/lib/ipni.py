"""A small IPNI publisher, and a real cluster made by `hushdex up`.
Python's standard library only. The keys are for tests: this Ed25519 is not constant-time."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

from keys import Key, b58, lp, mh, varint  # noqa: F401 (scripts take these from here)
from blocks import *
from script import *
from processes import await_up, spawn


class Chain:
    """One publisher's blocks and head."""

    # The advertisement before each that any chain has made, by the CIDs' text.
    previous: dict[str, str | None] = {}

    def __init__(self, key=None):
        self.key, self.blocks, self.head, self.entries_of = key or Key(), {}, None, {}
        self.id, self.as_json = self.key.id, False

    def put(self, value):
        data = dagjson(value) if self.as_json else cbor(value)
        c = link_to(data, DAG_JSON if self.as_json else DAG_CBOR)
        self.blocks[str(c)] = data
        return c

    def chunks(self, hs, size=16384):
        link = None
        for i in reversed(range(0, max(len(hs), 1), size)):
            link = self.put({"Entries": hs[i : i + size], **({"Next": link} if link else {})})
        return link

    def ad(
        self,
        context=b"",
        entries=None,
        remove=False,
        metadata=None,
        addrs=("/dns4/a.example/tcp/1",),
        provider=None,
        signer=None,
        extended=None,
        override=False,
    ):
        """Adds an advertisement. entries: hashes or a link. extended: a list of (key, addrs, metadata)."""
        provider, signer = provider or self.id, signer or self.key
        link = NO_ENTRIES if entries is None else entries if isinstance(entries, Cid) else self.chunks(entries)
        if metadata is None:
            metadata = b"" if entries is None else BITSWAP
        c = self.put(advertisement(signer, provider, self.head, link, context, addrs, metadata, remove, extended, override))
        Chain.previous[str(c)] = self.head and str(self.head)
        self.entries_of[c], self.head = link, c
        return c

    def signed_head(self, head=None):
        head = head or self.head
        return head and signed_head(self.key, head)


class Server:
    """Serves a chain on loopback. hook(name, handler) may answer in its place, and then returns True."""

    def __init__(self, chain, port):
        self.chain, self.port, self.hook, self.missing, self.frozen_head, self.httpd, self.requests = chain, port, None, set(), None, None, 0
        self.headers: dict[str, str] = {}
        self.start()

    def start(self):
        outer = self

        class Handler(QuietHandler):
            disable_nagle_algorithm, wbufsize = True, -1

            def answer(self, code, body=b""):
                return self.reply(code, body, outer.headers)

            def do_GET(self):
                if outer.httpd is not self.server:
                    self.close_connection = True
                    return
                outer.requests += 1
                path = self.path.split("?")[0]
                if not path.startswith("/ipni/v1/ad/"):
                    return self.answer(404)
                name = path.rsplit("/", 1)[1]
                if outer.hook and outer.hook(name, self):
                    return
                if name == "head":
                    body = outer.frozen_head or outer.chain.signed_head()
                    return self.answer(200, body) if body else self.answer(204)
                body = None if name in outer.missing else outer.chain.blocks.get(name)
                self.answer(404) if body is None else self.answer(200, body)

        self.httpd = QuietServer(self.port, Handler)
        self.httpd.start()

    def stop(self):
        httpd, self.httpd = self.httpd, None
        if httpd:
            httpd.shutdown()
            httpd.server_close()

    def multiaddr(self):
        return with_peer(http_addr(self.port), self.chain.key)


def need(test, seconds, what):
    got = until(test, seconds)
    if not got:
        raise SetupFailed("timed out: " + what)
    return got


class Cluster:
    """Takes ports PORT to PORT+19 with three nodes. Publishers get the ports from PORT+30 on."""

    def __init__(self, *flags, port=PORT, release=None, nodes=3):
        """release: the folder of an earlier release's program, which runs until upgrade()."""
        self.old = release and os.path.join(release, "hushdex")
        self.tmp, self.own, self.next_port = tempfile.mkdtemp(prefix="hushdex-"), {}, port + 30
        self.dir, self.servers, self.commands = os.path.join(self.tmp, "c"), [], []
        _clusters.append(self)
        cache = ["--cache-mib", "32"] if not release or "--cache-mib" in self.run("up", "--help").stdout else []
        self.up = subprocess.Popen(
            [self.program(), "up", "--dir", self.dir, "--base-port", str(port), "--nodes", str(nodes), *cache, *flags],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.info = await_up(self.up, self.dir, 60)
        self.procs = {p["name"]: p for p in self.info["processes"]}
        # The first release's folder lacks the file in which later commands look for the members.
        members = ",".join(p["argv"][p["argv"].index("--mesh") + 1] for p in self.info["processes"] if p["role"] == "catalog")
        self.where = ["--catalog", members, "--credentials", self.dir + "/credentials"] if release else ["--dir", self.dir]

    def program(self):
        return self.old or HUSHDEX

    def upgrade(self, stop=signal.SIGKILL):
        """Ends every process, so that start() runs the new program on its folder."""
        for name in self.procs:
            self.signal(name, stop)
        need(lambda: not any(map(self.alive, self.procs)), 30, "all to stop")
        self.old = None
        for p in self.procs.values():
            p["argv"][0] = HUSHDEX
            p["argv"] += ["--cache-mib", "32"] * (p["role"] == "node" and "--cache-mib" not in p["argv"])

    def named(self, role):
        return [n for n, p in self.procs.items() if p["role"] == role]

    def alive(self, name):
        try:
            return open("/proc/%d/stat" % self.procs[name]["pid"]).read().rsplit(")", 1)[1].split()[0] != "Z"
        except OSError:
            return False

    def signal(self, name, sig):
        if self.alive(name):
            os.kill(self.procs[name]["pid"], sig)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        if name in self.own:
            self.own.pop(name).wait()
        until(lambda: not self.alive(name), 10, 0.01)

    def start(self, name, *flags):
        p = self.procs[name]
        self.own[name] = spawn(p["argv"] + list(flags), p["log"])
        p["pid"] = self.own[name].pid

    def close(self):
        for s in self.servers:
            s.stop()
        for command in self.commands:
            command.kill()
        for name in list(getattr(self, "procs", ())):
            self.kill(name)
        self.up.terminate()
        try:
            self.up.wait(20)
        except subprocess.TimeoutExpired:
            self.up.kill()
        shutil.rmtree(self.tmp, ignore_errors=True)
        _clusters.remove(self)

    def serve(self, chain):
        with _ports:
            self.next_port += 1
            self.servers.append(Server(chain, self.next_port))
            return self.servers[-1]

    def ingest(self, path, *args, **kw):
        for url in self.info["ingest"]:
            code, body = request(url + path, *args, **kw)
            if code not in (0, 503):
                break
        return code, body

    def get(self, path):
        code, body = self.ingest(path)
        return json.loads(body) if code == 200 else {}

    def announce(self, server, head=None):
        announce = json_announce(head or server.chain.head, server.multiaddr())
        need(lambda: self.ingest("/announce", *announce)[0] == 204, 30, "announce")

    def status(self, ad):
        return self.get("/sync/status/ad/%s" % ad)

    def state(self, ad):
        return self.status(ad).get("State")

    def chain_status(self, chain):
        return self.get("/sync/status/" + chain.id)

    def wait(self, ad, state="acknowledged", seconds=40):
        if not until(lambda: self.state(ad) == state, seconds):
            raise SetupFailed("expected %s, got %s" % (state, self.status(ad)))

    def publish(self, server):
        self.announce(server)
        self.wait(server.chain.head)

    def publish_pruned(self, server, state: str = "acknowledged") -> None:
        """Is `publish` for a chain that waits at a missing advertisement, and gets the order that its status names."""
        cure = ["provider", "skip", server.chain.id, "--drop-earlier"]
        self.announce(server)
        need(lambda: " ".join(cure) in self.chain_status(server.chain).get("Reason", ""), 40, "the wait at a missing advertisement")
        self.admin(*cure)
        self.wait(server.chain.head, state)

    def accept_when_asked(self, chain: Chain, unchanged: Callable[[], bool], seconds: float = 40) -> bool:
        """Says whether a new chain has no effect for longer than any other proof takes, and whether its status names the cure, which it then runs."""
        cure = ["provider", "accept", chain.id, "--ad", str(chain.head)]
        if until(lambda: not unchanged(), seconds, 0.5) or " ".join(cure) not in self.chain_status(chain).get("Reason", ""):
            return False
        return self.admin(*cure, check=False).returncode == 0

    def run(self, *args, check=True):
        r = subprocess.run([self.program(), *args], capture_output=True, text=True, timeout=90)
        if check and r.returncode:
            raise SetupFailed("hushdex %s: %s" % (" ".join(args), r.stdout + r.stderr))
        return r

    def admin(self, *args, check=True):
        return self.run(*args, *self.where, check=check)

    def spawn(self, *args):
        """Starts an operator's command, and does not wait for it."""
        self.commands.append(subprocess.Popen([HUSHDEX, *args, *self.where], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        return self.commands[-1]

    def forget(self, *args):
        """Starts `provider reset --forget`. succeeds() waits for it."""
        return self.spawn("provider", "reset", "--forget", "--wait", "1h", *args)

    def begin_reset(self, provider):
        """Gives a plain `provider reset`, or with RESET=forget `reset --forget`. Returns a function that waits for its end."""
        if os.environ.get("RESET") == "forget":
            order = self.forget(provider)
            need(lambda: order.poll() is not None or self.rebuild(provider), 30, "the order")
            return lambda: need(lambda: succeeds(order, 150), 0, "the rebuild")
        self.admin("provider", "reset", provider)
        return lambda: need(lambda: "To be sent again" not in self.admin("provider", "status", provider).stdout, 150, "the entries to be sent again")

    def reset(self, provider):
        self.begin_reset(provider)()

    def rebuild(self, provider):
        """Returns what `provider status` says of a rebuild, such as 'waiting: "reason"'."""
        lines = self.admin("provider", "status", provider, check=False).stdout.splitlines()
        return next((line.split(None, 1)[1] for line in lines if line.startswith("Rebuild")), "")

    def delete_after(self, silence="4s"):
        """Has the workers delete silent providers. Silence counts only while another publisher answers, so it adds one."""
        for name in self.named("ingest"):
            self.procs[name]["argv"] += ["--poll", "1s", "--delete-after", silence]
            self.kill(name)
            self.start(name)
        other = Chain()
        other.ad(b"other", hashes("other", 5))
        self.publish(self.serve(other))

    def await_deletion(self, provider):
        """Without --hide-after, only a deletion takes a silent provider out of /providers."""
        need(lambda: self.ingest("/providers/" + provider)[0] == 404, 60, "the deletion")
        time.sleep(2)

    def try_find(self, hs):
        """Returns the records of each hash that `hushdex find` answers without an error."""
        by_name = {str(Cid(b"\x01\x55" + h)): h for h in hs}
        argv = [HUSHDEX, "find", "--json", "--all", *[a for u in self.info["find"] for a in ("--index", u)]]
        r = naming_if_needed(lambda more: subprocess.run(argv + more, input="\n".join(by_name), capture_output=True, text=True, timeout=120), self.info["find"])
        self.find_said = (r.stderr + r.stdout)[:400]
        return {by_name[line["cid"]]: line.get("records") or [] for line in map(json.loads, r.stdout.splitlines()) if not line.get("error")}

    def find(self, hs):
        """Returns the records of each hash, from `hushdex find`."""
        for _ in range(10):
            if len(got := self.try_find(hs)) == len(set(hs)):
                return [got[h] for h in hs]
            time.sleep(1)
        raise SetupFailed("find: " + self.find_said)

    def found(self, hs, provider):
        return sum(any(r["provider"] == provider for r in records) for records in self.find(hs))

    def restore_reindex(self, *flags):
        """The manual's recipe (docs/catalog.md), up to but without `catalog open`."""
        self.back_up()
        self.restore_backup(*flags)

    def back_up(self, check: bool = True) -> bool:
        return self.admin("catalog", "backup", self.tmp + "/backup", check=check).returncode == 0

    def restore_backup(self, *flags: str) -> None:
        backup = self.tmp + "/backup"
        for name, p in self.procs.items():
            self.kill(name)
            shutil.rmtree(p["dir"])
        self.run("catalog", "restore", backup, "--dir", self.procs["catalog-1"]["dir"], "--keep", self.dir + "/credentials/admin/orders", "--reindex", *flags)
        for name in self.procs:
            self.start(name)

    def open(self, seconds=60):
        need(lambda: self.admin("catalog", "open", check=False).returncode == 0, seconds, "catalog open")


def succeeds(command, seconds=60):
    """Says whether a command of Cluster.spawn exits with 0 in time."""
    if until(lambda: command.poll() is not None, seconds) and command.returncode:
        print(command.stdout.read())
    return command.poll() == 0


_clusters, _ports = [], threading.Lock()


def main(test):
    """test returns whether the bug shows, and a line that says what was seen."""
    sys.exit(conclude(test, lambda: [c.close() for c in list(_clusters)]))
