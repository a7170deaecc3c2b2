"""A small IPNI publisher, and a real cluster made by `hushdex up`.
Python's standard library only. The keys are for tests: this Ed25519 is not constant-time."""

import base64
import hashlib
import http.server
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

from keys import Key, b58, lp, mh, varint  # noqa: F401 (scripts take these from here)

CONTROL = os.environ.get("CONTROL") == "1"
PORT = int(os.environ.get("PORT", "20000"))
HUSHDEX = os.path.join(os.environ.get("BIN", "."), "hushdex")


class SetupFailed(Exception):
    pass


def b64(b):
    return base64.b64encode(b).decode()


# ---- CIDs and blocks
class Cid(bytes):
    def __str__(self):
        return "b" + base64.b32encode(self).decode().lower().rstrip("=")

    __repr__ = __str__


NO_ENTRIES = Cid(b"\x01\x55\x12\x10" + hashlib.sha256(b"").digest()[:16])


def _head(major, n):
    if n < 24:
        return bytes([major << 5 | n])
    for i, size in enumerate((1, 2, 4, 8)):
        if n < 256**size:
            return bytes([major << 5 | 24 + i]) + n.to_bytes(size, "big")


def cbor(v):
    if isinstance(v, Cid):
        return b"\xd8\x2a" + cbor(b"\0" + bytes(v))
    if isinstance(v, bytes):
        return _head(2, len(v)) + v
    if isinstance(v, bool):
        return b"\xf5" if v else b"\xf4"
    if isinstance(v, int):
        return _head(0, v)
    if v is None:
        return b"\xf6"
    if isinstance(v, str):
        return _head(3, len(v.encode())) + v.encode()
    if isinstance(v, list):
        return _head(4, len(v)) + b"".join(map(cbor, v))
    return _head(5, len(v)) + b"".join(cbor(k) + cbor(v[k]) for k in sorted(v, key=lambda k: (len(k), k)))


def dagjson(v):
    def plain(v):
        if isinstance(v, Cid):
            return {"/": str(v)}
        if isinstance(v, bytes):
            return {"/": {"bytes": b64(v).rstrip("=")}}
        if isinstance(v, list):
            return [plain(x) for x in v]
        if isinstance(v, dict):
            return {k: plain(x) for k, x in v.items()}
        return v

    return json.dumps(plain(v), separators=(",", ":"), sort_keys=True).encode()


BITSWAP, HTTP = b"\x80\x12", b"\xa0\x12\x00"


def hashes(name, n):
    return [mh(b"%s/%d" % (name.encode(), i)) for i in range(n)]


class Chain:
    """One publisher's blocks and head."""

    # The advertisement before each that any chain has made, by the CIDs' text.
    previous: dict[str, str | None] = {}

    def __init__(self, key=None):
        self.key, self.blocks, self.head, self.entries_of = key or Key(), {}, None, {}
        self.id, self.as_json = self.key.id, False

    def put(self, value):
        data = dagjson(value) if self.as_json else cbor(value)
        c = Cid((b"\x01\xa9\x02" if self.as_json else b"\x01\x71") + mh(data))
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
        start = (self.head or b"") + link + provider.encode()
        ad = {
            "Provider": provider,
            "Addresses": list(addrs),
            "Entries": link,
            "ContextID": context,
            "Metadata": metadata,
            "IsRm": remove,
            "Signature": signer.envelope(b"/indexer/ingest/adSignature", mh(start + "".join(addrs).encode() + metadata + bytes([remove]))),
        }
        if self.head:
            ad["PreviousID"] = self.head
        if extended is not None:
            ad["ExtendedProvider"] = {
                "Override": override,
                "Providers": [
                    {
                        "ID": k.id,
                        "Addresses": list(a),
                        "Metadata": m,
                        "Signature": (signer if k.id == provider else k).envelope(
                            b"/indexer/ingest/extendedProviderSignature", mh(start + context + k.id.encode() + "".join(a).encode() + m + bytes([override]))
                        ),
                    }
                    for k, a, m in extended
                ],
            }
        c = self.put(ad)
        Chain.previous[str(c)] = self.head and str(self.head)
        self.entries_of[c], self.head = link, c
        return c

    def signed_head(self, head=None):
        head = head or self.head
        return head and dagjson({"head": head, "pubkey": self.key.proto, "sig": self.key.sign(bytes(head))})


class Server:
    """Serves a chain on loopback. hook(name, handler) may answer in its place, and then returns True."""

    def __init__(self, chain, port):
        self.chain, self.port, self.hook, self.missing, self.frozen_head, self.httpd, self.requests = chain, port, None, set(), None, None, 0
        self.headers: dict[str, str] = {}
        self.start()

    def start(self):
        outer = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm, wbufsize = "HTTP/1.1", True, -1

            def log_message(self, *a):
                pass

            def answer(self, code, body=b""):
                self.send_response(code)
                for name, value in {"Content-Length": str(len(body)), **outer.headers}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)
                return True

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

        class Quiet(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *a):
                pass

        self.httpd = Quiet(("127.0.0.1", self.port), Handler)
        threading.Thread(target=self.httpd.serve_forever, args=(0.05,), daemon=True).start()

    def stop(self):
        httpd, self.httpd = self.httpd, None
        if httpd:
            httpd.shutdown()
            httpd.server_close()

    def multiaddr(self):
        return b"\x04\x7f\0\0\x01\x06" + self.port.to_bytes(2, "big") + b"\xe0\x03\xa5\x03" + lp(self.chain.key.raw_id)


_open = urllib.request.build_opener(urllib.request.ProxyHandler({})).open


def request(url, data=None, method=None, headers={}, timeout=10):
    try:
        with _open(urllib.request.Request(url, data, headers, method=method), timeout=timeout) as r:
            return r.status, r.read()
    except urllib.error.HTTPError as e:
        return e.code, e.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, str(e).encode()


def until(test, seconds, pause=0.05):
    end = time.time() + seconds
    while True:
        got = test()
        if got or time.time() > end:
            return got
        time.sleep(pause)


def need(test, seconds, what):
    got = until(test, seconds)
    if not got:
        raise SetupFailed("timed out: " + what)
    return got


class Cluster:
    """Takes ports PORT to PORT+19 with three nodes. Publishers get the ports from PORT+30 on."""

    def __init__(self, *flags, port=PORT, release=None):
        """release: the folder of an earlier release's program, which runs until upgrade()."""
        self.old = release and os.path.join(release, "hushdex")
        self.tmp, self.own, self.next_port = tempfile.mkdtemp(prefix="hushdex-"), {}, port + 30
        self.dir, self.servers, self.commands = os.path.join(self.tmp, "c"), [], []
        _clusters.append(self)
        cache = ["--cache-mib", "32"] if not release or "--cache-mib" in self.run("up", "--help").stdout else []
        self.up = subprocess.Popen(
            [self.program(), "up", "--dir", self.dir, "--base-port", str(port), "--nodes", "3", *cache, *flags],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        need(lambda: os.path.exists(self.dir + "/cluster.json") or self.up.poll() is not None, 60, "hushdex up")
        if self.up.poll() is not None:
            raise SetupFailed("hushdex up ended")
        self.info = json.load(open(self.dir + "/cluster.json"))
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
        with open(p["log"], "ab") as log:
            self.own[name] = subprocess.Popen(p["argv"] + list(flags), stdout=log, stderr=log)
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
        body = json.dumps({"Cid": {"/": str(head or server.chain.head)}, "Addrs": [b64(server.multiaddr())]}).encode()
        need(lambda: self.ingest("/announce", body, "PUT", {"Content-Type": "application/json"})[0] == 204, 30, "announce")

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
        r = subprocess.run(argv, input="\n".join(by_name), capture_output=True, text=True, timeout=120)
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
        backup = self.tmp + "/backup"
        self.admin("catalog", "backup", backup)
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
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    try:
        shows, line = test()
        code, line = int(bool(shows)), ("BUG: " if shows else "OK: ") + line
    except Exception as e:
        traceback.print_exc()
        code, line = 2, "SET-UP FAILED: %s" % e
    finally:
        for c in list(_clusters):
            c.close()
    print(line)
    sys.exit(code)
