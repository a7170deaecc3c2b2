"""Shared by the scripts here: a cluster of real processes, a mock publisher, and small encoders."""

import base64
import http.client
import http.server
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

from keys import Key, lp as sized, mh as multihash, varint

BIN = os.path.join(os.environ.get("BIN", "."), "hushdex")
PORT = int(os.environ.get("PORT", "26000"))
CONTROL = os.environ.get("CONTROL") == "1"


class SetUpFailed(Exception):
    pass


def main(test):
    """test(cluster) returns (the bug shows, verdict)."""
    cluster = Cluster()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shows, verdict = test(cluster)
        code, verdict = (1, "BUG: " + verdict) if shows else (0, "OK: " + verdict)
    except Exception as e:
        code, verdict = 2, "SET-UP FAILED: %r" % (e,)
    finally:
        cluster.close()
    print(verdict, flush=True)
    os._exit(code)


def call(port, method, path, body=None, headers=None, source="127.0.0.1", timeout=10, host="127.0.0.1"):
    """Returns (status, body). The status is 0 if there was no answer."""
    c = http.client.HTTPConnection(host, port, timeout=timeout, source_address=(source, 0))
    try:
        c.request(method, path, body, headers or {})
        r = c.getresponse()
        return r.status, r.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e).encode()
    finally:
        c.close()


def until(check, seconds, step=0.1):
    end = time.time() + seconds
    while time.time() < end:
        if check():
            return True
        time.sleep(step)
    return False


class Cluster:
    """Three catalog members, three nodes and some workers, each a process. It takes 40 ports."""

    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="hushdex-")
        self.procs, self.ports, self.next = {}, {}, PORT + 6
        self.catalog = ",".join("127.0.0.1:%d" % (PORT + i) for i in (1, 3, 5))
        self.credentials = os.path.join(self.dir, "credentials")

    def spawn(self, name, argv, env=None):
        with open(os.path.join(self.dir, name + ".log"), "ab") as log:
            self.procs[name] = subprocess.Popen(argv, stdout=log, stderr=log, stdin=subprocess.DEVNULL, env=env)
        return self.procs[name]

    def add(self, role, name, *flags, port=None, wrap=(), env=None):
        if port is None:
            port, self.next = self.next, self.next + 2
        self.ports[name] = port
        return self.spawn(
            name,
            [
                *wrap,
                BIN,
                role,
                "--name",
                name,
                "--dir",
                os.path.join(self.dir, name),
                "--credentials",
                self.credentials,
                "--catalog",
                self.catalog,
                "--listen",
                "127.0.0.1:%d" % port,
                "--mesh",
                "127.0.0.1:%d" % (port + 1),
                *flags,
            ],
            env,
        )

    def start(self, workers=1, flags=("--allow-private",), wrap=(), format="compact", env=None):
        subprocess.run([BIN, "credentials", "--dir", self.credentials], check=True, capture_output=True)
        for i in range(3):
            self.add("catalog", "catalog-%d" % i, "--nodes", "3", "--format", format, port=PORT + 2 * i)
        for i in range(3):
            self.add("node", "node-%d" % i, "--zone", "abc"[i], "--cache-mib", "32")
        for i in range(workers):
            self.add("ingest", "worker-%d" % i, *flags, wrap=wrap, env=env)
        self.ready()

    def ready(self):
        for name, port in self.ports.items():
            if not until(lambda: call(port, "GET", "/ready")[0] == 200, 40):
                raise SetUpFailed(name + " is not ready: " + self.log(name)[-400:])

    def admin(self, *args, timeout=60):
        return subprocess.run([BIN, *args, "--catalog", self.catalog, "--credentials", self.credentials], capture_output=True, timeout=timeout)

    def allow(self, *keys):
        r = self.admin("provider", "allow", *(key.id for key in keys))
        if r.returncode:
            raise SetUpFailed(r.stderr)

    def log(self, name):
        with open(os.path.join(self.dir, name + ".log"), errors="replace") as f:
            return f.read()

    def alive(self, name):
        return self.procs[name].poll() is None

    def mib(self, name, field="VmHWM"):
        try:
            with open("/proc/%d/status" % self.procs[name].pid) as f:
                return next(int(l.split()[1]) >> 10 for l in f if l.startswith(field))
        except (OSError, StopIteration):
            return 0

    def watch_memory(self, name, cap_mib):
        """Kills a process whose resident memory passes a cap, as a container's limit would."""
        seen, process = {"peak": 0, "killed": False}, self.procs[name]

        def watch():
            while process.poll() is None:
                seen["peak"] = max(seen["peak"], self.mib(name))
                if seen["peak"] > cap_mib:
                    seen["killed"] = True
                    process.kill()
                    return
                time.sleep(0.02)

        threading.Thread(target=watch, daemon=True).start()
        return seen

    def close(self):
        for p in self.procs.values():
            if p.poll() is None:
                p.kill()
        for p in self.procs.values():
            p.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


# Encodings.


class Link(bytes):
    def __str__(self):
        return "b" + base64.b32encode(self).decode().lower().rstrip("=")


class Raw(bytes):
    """Goes into CBOR as it is."""


def link_to(block, codec=0x71):
    return Link(b"\x01" + varint(codec) + multihash(block))


def cbor_head(major, n):
    if n < 24:
        return bytes([major << 5 | n])
    size = next(s for s in (1, 2, 4, 8) if n < 1 << 8 * s)
    return bytes([major << 5 | 23 + size.bit_length()]) + n.to_bytes(size, "big")


def cbor(v):
    if isinstance(v, Raw):
        return bytes(v)
    if v is None or isinstance(v, bool):
        return {None: b"\xf6", True: b"\xf5", False: b"\xf4"}[v]
    if isinstance(v, Link):
        return b"\xd8\x2a" + cbor(b"\0" + v)
    if isinstance(v, int):
        return cbor_head(0, v) if v >= 0 else cbor_head(1, -1 - v)
    if isinstance(v, bytes):
        return cbor_head(2, len(v)) + v
    if isinstance(v, str):
        b = v.encode("utf-8", "surrogateescape")
        return cbor_head(3, len(b)) + b
    if isinstance(v, list):
        return cbor_head(4, len(v)) + b"".join(map(cbor, v))
    return cbor_head(5, len(v)) + b"".join(cbor(k) + cbor(v[k]) for k in sorted(v, key=lambda k: (len(k), k)))


def dag_json(v):
    def plain(v):
        if isinstance(v, Link):
            return {"/": str(v)}
        if isinstance(v, bytes):
            return {"/": {"bytes": base64.b64encode(v).decode().rstrip("=")}}
        if isinstance(v, list):
            return [plain(x) for x in v]
        return {k: plain(x) for k, x in v.items()} if isinstance(v, dict) else v

    return json.dumps(plain(v), separators=(",", ":"), sort_keys=True).encode()


def http_addr(port, host="127.0.0.1"):
    return b"\x04" + socket.inet_aton(host) + b"\x06" + struct.pack(">H", port) + varint(480)


def announce_body(key, head, addrs):
    return cbor([head, [a + varint(421) + sized(key.raw_id) for a in addrs], b""])


class Server(http.server.ThreadingHTTPServer):
    request_queue_size, daemon_threads = 4096, True

    def handle_error(self, *_):
        pass


class Publisher:
    """Serves one signed chain. hook(handler, name) may answer a request itself, and then returns True."""

    def __init__(self, port, key=None, host="127.0.0.1"):
        self.key, self.port, self.host = key or Key(), port, host
        self.blocks, self.head, self.hook, self.asked = {}, None, None, []
        outer = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def reply(self, code, body=b"", **fields):
                self.send_response(code)
                for name, value in fields.items():
                    self.send_header(name.replace("_", "-"), value)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)
                return True

            def do_GET(self):
                name = self.path.split("?")[0].rsplit("/", 1)[-1]
                outer.asked.append(self.path)
                if not (outer.hook and outer.hook(self, name)):
                    body = outer.blocks.get(name)
                    self.reply(404) if body is None else self.reply(200, body)

        self.server = Server((host, port), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def put(self, block, codec=0x71):
        link = link_to(block, codec)
        self.blocks[str(link)] = block
        return link

    def set_head(self, link):
        self.head = link
        self.blocks["head"] = dag_json({"head": link, "pubkey": self.key.proto, "sig": self.key.sign(link)})

    def fields(self, entries, context, addrs=("/dns4/provider.example/tcp/4001",), metadata=b"\x80\x12", remove=False):
        ad = {"Provider": self.key.id, "Addresses": list(addrs), "Entries": entries, "ContextID": context, "Metadata": metadata, "IsRm": remove}
        if self.head:
            ad["PreviousID"] = self.head
        text = (self.key.id + "".join(addrs)).encode("utf-8", "surrogateescape")
        ad["Signature"] = self.key.envelope(b"/indexer/ingest/adSignature", multihash((self.head or b"") + entries + text + metadata + bytes([remove])))
        return ad

    def advertise(self, entries, context=None, **more):
        """entries is a link, or a list of multihashes."""
        if isinstance(entries, list):
            entries = self.put(cbor({"Entries": entries}))
        self.set_head(self.put(cbor(self.fields(entries, context or os.urandom(8), **more))))
        return self.head

    def announce(self, port, addrs=None, **more):
        return call(port, "PUT", "/announce", announce_body(self.key, self.head, addrs or [http_addr(self.port, self.host)]), **more)


def ad_status(port, ad, **more):
    code, body = call(port, "GET", "/sync/status/ad/" + str(ad), **more)
    return json.loads(body) if code == 200 else {"State": "HTTP %d" % code, "Indexed": False}


def acknowledged(port, ad, seconds, **more):
    return until(lambda: ad_status(port, ad, **more)["Indexed"], seconds, 0.05)
