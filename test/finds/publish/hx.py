"""Shared by the scripts beside it: a local cluster, the command line, CARs, and a small IPNI publisher."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile

from keys import Key, mh, varint
from processes import await_up, spawn
from blocks import *
from script import *

ADDR = "/dns4/example.org/tcp/4001"
_RUNS = itertools.count()  # a script takes the 200 ports from PORT


def need(ok, why):
    if not ok:
        raise SetupFailed(why)


def cid_bytes(data, codec=RAW):
    return link_to(data, codec)


def cid_text(raw):
    return str(Cid(raw))


def cids(prefix, n):
    return [cid("%s-%d" % (prefix, i)) for i in range(n)]


def car(roots, blocks):
    """A CARv1 of (binary CID, data) pairs."""
    header = cbor({"roots": [Cid(r) for r in roots], "version": 1})
    return varint(len(header)) + header + b"".join(varint(len(c) + len(d)) + c + d for c, d in blocks)


def http_call(url, method="GET", body=None, headers={}):
    status, answer = request(url, body, method, headers, timeout=20)
    if not status:
        raise OSError(answer.decode())
    return status, answer


class World:
    """A temporary folder, and the processes that were started in it."""

    def __init__(self):
        self.tmp, self.children, self.servers = tempfile.mkdtemp(prefix="hx-"), [], []

    def path(self, *names):
        return os.path.join(self.tmp, *names)

    def write(self, name, content):
        if isinstance(content, list):
            content = "".join(line + "\n" for line in content)
        with open(self.path(name), "wb") as f:
            f.write(content if isinstance(content, bytes) else content.encode())
        return self.path(name)

    def start(self, argv, log="background.log", **more):
        p = spawn(argv, self.path(log), preexec_fn=os.setpgrp, **more)
        self.children.append(p)
        return p

    def up(self, name="index", port=PORT, flags=()):
        return Cluster(self, name, port, flags)

    def serve(self, port, handle):
        """Serves GETs on loopback with handle(request)."""

        class Handler(QuietHandler):
            wbufsize = -1

            def do_GET(self):
                try:
                    handle(self)
                except OSError:
                    self.close_connection = True

        server = QuietServer(port, Handler).start()
        self.servers.append(server)
        return server

    def close(self):
        for p in reversed(self.children):
            if p.poll() is None:
                p.send_signal(signal.SIGCONT)
                p.terminate()
                try:
                    p.wait(20)
                except subprocess.TimeoutExpired:
                    os.killpg(p.pid, signal.SIGKILL)
                    p.wait()
        shutil.rmtree(self.tmp, ignore_errors=True)


def run(*args, stdin=None, timeout=150):
    return subprocess.run([HUSHDEX, *args], input=stdin or "", capture_output=True, text=True, timeout=timeout)


class Cluster:
    """hushdex up with three nodes. It takes 20 ports."""

    def __init__(self, world, name, port, flags):
        self.world, self.dir = world, world.path(name)
        self.process = world.start([HUSHDEX, "up", "--dir", self.dir, "--base-port", str(port), "--nodes", "3", "--cache-mib", "32", *flags], name + ".log")
        self.info = await_up(self.process, self.dir, 90)
        self.ingest, self.index = self.info["ingest"][0], ",".join(self.info["find"])

    def publish_argv(self, folder, *args):
        listen = [] if "--listen" in args else ["--listen", "127.0.0.1:%d" % (PORT + 100 + next(_RUNS) % 100)]
        return ["publish", "--ingest", self.ingest, "--dir", self.world.path(folder), *listen, *args]

    def publish(self, folder, *args, stdin=None):
        return run(*self.publish_argv(folder, *args), stdin=stdin)

    def must_publish(self, folder, *args):
        r = self.publish(folder, *args)
        need(r.returncode == 0, "publish failed: " + r.stderr[-400:])
        return r

    def admin(self, *args):
        return run(*args, "--dir", self.dir)

    def find(self, names):
        r = run("find", "--index", self.index, "--json", "--all", stdin="\n".join(names))
        lines = [json.loads(line) for line in r.stdout.splitlines()]
        need(len(lines) == len(names), "find failed: " + r.stderr[-400:])
        return lines

    def absent(self, names):
        """How many of names get the answer 'nobody has it'."""
        return sum(f.get("records") == [] for f in self.find(names))

    def get(self, path):
        status, body = http_call(self.ingest + path)
        return json.loads(body) if status == 200 else {}


def provider_of(result):
    return result.stderr.split("Provider ")[1].split(",")[0]


def main(scenario):
    """Runs scenario(world), which returns (whether the bug shows, a verdict)."""
    world = World()
    sys.exit(conclude(lambda: scenario(world), world.close))


class Publisher:
    """A chain of DAG-CBOR advertisements, served on loopback."""

    def __init__(self, world, cluster, port, key=None):
        self.cluster, self.port, self.key, self.blocks, self.head, self.intercept = cluster, port, key or Key(), {}, b"", None
        self.server = world.serve(port, self.handle)

    def put(self, value):
        data = cbor(value)
        link = cid_bytes(data, 0x71)
        self.blocks[cid_text(link)] = data
        return link

    def entries(self, names, per_chunk=1000):
        link = None
        for i in range(0, len(names), per_chunk):
            hashes = [n if isinstance(n, bytes) else mh(n.encode()) for n in names[i : i + per_chunk]]
            link = self.put({"Entries": hashes, **({"Next": Cid(link)} if link else {})})
        return link or NO_ENTRIES

    def add(self, context, names=(), metadata=BITSWAP, addrs=(ADDR,), remove=False, extended=None, override=False, entries=None):
        """extended is a list of (Key, addresses, metadata)."""
        entries = entries or self.entries(list(names))
        self.head = self.put(advertisement(self.key, self.key.id, self.head, entries, context, addrs, metadata, remove, extended, override))
        return cid_text(self.head)

    def handle(self, request):
        name = request.path.split("?")[0].rsplit("/", 1)[1]
        if self.intercept and self.intercept(request, name):
            return
        if name == "head":
            request.reply(200, signed_head(self.key, self.head))
        else:
            request.reply(200 if name in self.blocks else 404, self.blocks.get(name, b""))

    def announce(self, head=None):
        status, text = request(self.cluster.ingest + "/announce", *json_announce(head or cid_text(self.head), with_peer(http_addr(self.port), self.key)))
        need(status == 204, "the announce got %d %r" % (status, text))

    def status(self, ad=None):
        return self.cluster.get("/sync/status/ad/" + (ad or cid_text(self.head)))

    def sync(self, seconds=30):
        self.announce()
        need(until(lambda: self.status().get("Indexed"), seconds), "not acknowledged: %s" % self.status())
