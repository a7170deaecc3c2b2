"""Shared by the scripts here: a cluster of real processes, a mock publisher, and small encoders."""

import http.client
import http.server
import json
import os
import shutil
import struct  # noqa: F401 (scripts take it from here)
import subprocess
import tempfile
import threading
import time

from keys import Key, lp as sized, mh as multihash, varint  # noqa: F401 (scripts take these from here)
from processes import server_args, spawn
from blocks import *
from script import *


def main(test):
    """test(cluster) returns (the bug shows, verdict)."""
    cluster = Cluster()
    os._exit(conclude(lambda: test(cluster), cluster.close))  # a flood's threads may never end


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


class Cluster:
    """Three catalog members, three nodes and some workers, each a process. It takes 40 ports."""

    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="hushdex-")
        self.procs, self.ports, self.next = {}, {}, PORT + 6
        self.catalog = ",".join("127.0.0.1:%d" % (PORT + i) for i in (1, 3, 5))
        self.credentials = os.path.join(self.dir, "credentials")

    def spawn(self, name, argv, env=None):
        self.procs[name] = spawn(argv, os.path.join(self.dir, name + ".log"), env=env)
        return self.procs[name]

    def add(self, role, name, *flags, port=None, wrap=(), env=None):
        if port is None:
            port, self.next = self.next, self.next + 2
        self.ports[name] = port
        args = server_args(role, name, os.path.join(self.dir, name), self.credentials, self.catalog, port)
        return self.spawn(name, [*wrap, HUSHDEX, *args, *flags], env)

    def start(self, workers=1, flags=("--allow-private",), wrap=(), format="compact", env=None):
        subprocess.run([HUSHDEX, "credentials", "--dir", self.credentials], check=True, capture_output=True)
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
                raise SetupFailed(name + " is not ready: " + self.log(name)[-400:])

    def admin(self, *args, timeout=60):
        return subprocess.run([HUSHDEX, *args, "--catalog", self.catalog, "--credentials", self.credentials], capture_output=True, timeout=timeout)

    def allow(self, *keys):
        r = self.admin("provider", "allow", *(key.id for key in keys))
        if r.returncode:
            raise SetupFailed(r.stderr)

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


def announce_body(key, head, addrs):
    return cbor([head, [with_peer(a, key) for a in addrs], b""])


class Publisher:
    """Serves one signed chain. hook(handler, name) may answer a request itself, and then returns True."""

    def __init__(self, port, key=None, host="127.0.0.1"):
        self.key, self.port, self.host = key or Key(), port, host
        self.blocks, self.head, self.hook, self.asked = {}, None, None, []
        outer = self

        class Handler(QuietHandler):
            disable_nagle_algorithm = True

            def do_GET(self):
                name = self.path.split("?")[0].rsplit("/", 1)[-1]
                outer.asked.append(self.path)
                if not (outer.hook and outer.hook(self, name)):
                    body = outer.blocks.get(name)
                    self.reply(404) if body is None else self.reply(200, body)

        self.server = QuietServer(port, Handler, host).start()

    def put(self, block, codec=0x71):
        link = link_to(block, codec)
        self.blocks[str(link)] = block
        return link

    def set_head(self, link):
        self.head = link
        self.blocks["head"] = signed_head(self.key, link)

    def fields(self, entries, context, addrs=("/dns4/provider.example/tcp/4001",), metadata=b"\x80\x12", remove=False):
        return advertisement(self.key, self.key.id, self.head, entries, context, addrs, metadata, remove)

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
