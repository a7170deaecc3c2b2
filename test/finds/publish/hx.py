"""Shared by the scripts beside it: a local cluster, the command line, CARs, and a small IPNI publisher."""

import base64
import hashlib
import http.server
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request

from keys import Key, mh, varint

HUSHDEX = os.path.join(os.environ.get("BIN", "."), "hushdex")
PORT = int(os.environ.get("PORT", "28100"))
CONTROL = os.environ.get("CONTROL") == "1"
ADDR = "/dns4/example.org/tcp/4001"
_RUNS = itertools.count()  # a script takes the 200 ports from PORT


class SetupError(Exception):
    pass


def need(ok, why):
    if not ok:
        raise SetupError(why)


def until(test, seconds, step=0.1):
    end = time.time() + seconds
    while True:
        value = test()
        if value or time.time() > end:
            return value
        time.sleep(step)


def cid_bytes(data, codec=0x55):
    return b"\x01" + varint(codec) + mh(data)


def cid_text(raw):
    return "b" + base64.b32encode(raw).decode().lower().rstrip("=")


def cid(name):
    return cid_text(cid_bytes(name.encode()))


def cids(prefix, n):
    return [cid("%s-%d" % (prefix, i)) for i in range(n)]


class Link(bytes):
    """A CID in binary, inside a value that cbor() encodes."""


def cbor(v):
    def head(major, n):
        for limit, extra, size in ((24, None, 0), (1 << 8, 24, 1), (1 << 16, 25, 2), (1 << 32, 26, 4)):
            if n < limit:
                return bytes([major << 5 | (extra or n)]) + (n.to_bytes(size, "big") if size else b"")

    if isinstance(v, Link):
        return b"\xd8\x2a" + cbor(b"\0" + bytes(v))
    if isinstance(v, bool):
        return b"\xf5" if v else b"\xf4"
    if isinstance(v, int):
        return head(0, v)
    if isinstance(v, bytes):
        return head(2, len(v)) + v
    if isinstance(v, str):
        return head(3, len(v.encode())) + v.encode()
    if isinstance(v, list):
        return head(4, len(v)) + b"".join(map(cbor, v))
    return head(5, len(v)) + b"".join(cbor(k) + cbor(v[k]) for k in sorted(v, key=lambda k: (len(k), k)))


def car(roots, blocks):
    """A CARv1 of (binary CID, data) pairs."""
    header = cbor({"roots": [Link(r) for r in roots], "version": 1})
    return varint(len(header)) + header + b"".join(varint(len(c) + len(d)) + c + d for c, d in blocks)


def http_call(url, method="GET", body=None, headers={}):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, body, headers, method=method), timeout=20) as r:
            return r.status, r.read()
    except urllib.error.HTTPError as e:
        return e.code, e.read()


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
        with open(self.path(log), "ab") as out:
            p = subprocess.Popen(argv, stdout=out, stderr=out, preexec_fn=os.setpgrp, **{"stdin": subprocess.DEVNULL, **more})
        self.children.append(p)
        return p

    def up(self, name="index", port=PORT, flags=()):
        return Cluster(self, name, port, flags)

    def serve(self, port, handle):
        """Serves GETs on loopback with handle(request)."""

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            wbufsize = -1

            def do_GET(self):
                try:
                    handle(self)
                except OSError:
                    self.close_connection = True

            def reply(self, status, body=b"", headers={}):
                self.send_response(status)
                for k, v in {"Content-Length": len(body), **headers}.items():
                    self.send_header(k, str(v))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_):
                pass

        server = Server(("127.0.0.1", port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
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
        listing = os.path.join(self.dir, "cluster.json")
        until(lambda: os.path.exists(listing) or self.process.poll() is not None, 90)
        need(os.path.exists(listing), "the cluster did not start: " + open(world.path(name + ".log")).read()[-400:])
        self.info = json.load(open(listing))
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
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    world = World()
    try:
        shows, verdict = scenario(world)
        code, line = int(shows), ("BUG: " if shows else "OK: ") + verdict
    except Exception as e:
        traceback.print_exc()
        code, line = 2, "SET-UP FAILED: %s" % str(e).replace("\n", " ")
    finally:
        world.close()
    print(("(control) " if CONTROL else "") + line)
    sys.exit(code)


NO_ENTRIES = b"\x01\x55\x12\x10" + hashlib.sha256(b"").digest()[:16]
BITSWAP, HTTP = varint(0x0900), varint(0x0920) + b"\x00"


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
            link = self.put({"Entries": hashes, **({"Next": Link(link)} if link else {})})
        return link or NO_ENTRIES

    def add(self, context, names=(), metadata=BITSWAP, addrs=(ADDR,), remove=False, extended=None, override=False, entries=None):
        """extended is a list of (Key, addresses, metadata)."""
        entries, me = entries or self.entries(list(names)), self.key.id
        ad = {"Provider": me, "Addresses": list(addrs), "Entries": Link(entries), "ContextID": context, "Metadata": metadata, "IsRm": remove}
        start = self.head + entries + me.encode()
        ad["Signature"] = self.key.envelope(b"/indexer/ingest/adSignature", mh(start + "".join(addrs).encode() + metadata + bytes([remove])))
        if self.head:
            ad["PreviousID"] = Link(self.head)
        if extended is not None:
            ad["ExtendedProvider"] = {
                "Override": override,
                "Providers": [
                    {
                        "ID": k.id,
                        "Addresses": list(a),
                        "Metadata": m,
                        "Signature": k.envelope(
                            b"/indexer/ingest/extendedProviderSignature", mh(start + context + k.id.encode() + "".join(a).encode() + m + bytes([override]))
                        ),
                    }
                    for k, a, m in extended
                ],
            }
        self.head = self.put(ad)
        return cid_text(self.head)

    def signed_head(self, topic=""):
        def as_bytes(b):
            return {"/": {"bytes": base64.b64encode(b).decode().rstrip("=")}}

        head = {"head": {"/": cid_text(self.head)}, "pubkey": as_bytes(self.key.proto), "sig": as_bytes(self.key.sign(self.head + topic.encode()))}
        return json.dumps({**head, **({"topic": topic} if topic else {})}, separators=(",", ":")).encode()

    def handle(self, request):
        name = request.path.split("?")[0].rsplit("/", 1)[1]
        if self.intercept and self.intercept(request, name):
            return
        if name == "head":
            request.reply(200, self.signed_head())
        else:
            request.reply(200 if name in self.blocks else 404, self.blocks.get(name, b""))

    def announce(self, head=None):
        addr = b"\x04\x7f\0\0\x01\x06" + self.port.to_bytes(2, "big") + varint(480) + varint(421) + varint(len(self.key.raw_id)) + self.key.raw_id
        body = json.dumps({"Cid": {"/": head or cid_text(self.head)}, "Addrs": [base64.b64encode(addr).decode()]}).encode()
        status, text = http_call(self.cluster.ingest + "/announce", "PUT", body, {"Content-Type": "application/json"})
        need(status == 204, "the announce got %d %r" % (status, text))

    def status(self, ad=None):
        return self.cluster.get("/sync/status/ad/" + (ad or cid_text(self.head)))

    def sync(self, seconds=30):
        self.announce()
        need(until(lambda: self.status().get("Indexed"), seconds), "not acknowledged: %s" % self.status())
