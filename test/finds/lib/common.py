"""Starts real Hushdex processes, and ends them."""

import base64
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

from keys import varint

BIN = os.path.join(os.environ.get("BIN", "."), "hushdex")
PORT = int(os.environ.get("PORT", "22000"))
CONTROL = os.environ.get("CONTROL") == "1"
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    pass


def sha256_mh(data):
    return b"\x12\x20" + hashlib.sha256(data).digest()


def cid_text(mh, codec=0x55):
    return "b" + base64.b32encode(b"\x01" + varint(codec) + mh).decode().lower().rstrip("=")


def cid_of(text):
    return cid_text(sha256_mh(text.encode()))


def slot(text):
    """Returns the first 16 bits of the key of cid_of(text)."""
    return int.from_bytes(hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0") + sha256_mh(text.encode())).digest()[:2], "big")


def get(url, timeout=10, data=None, headers={}):
    """Returns the status and the body, or 0 and the error."""
    try:
        with _opener.open(urllib.request.Request(url, data, headers), timeout=timeout) as r:
            return r.status, r.read()
    except urllib.error.HTTPError as e:
        return e.code, e.read()
    except OSError as e:
        return 0, str(e).encode()


def until(what, check, seconds=60):
    end = time.time() + seconds
    while time.time() < end:
        value = check()
        if value:
            return value
        time.sleep(0.1)
    raise SetupError("timed out waiting for " + what)


class World:
    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="hushdex-test-")
        self.children, self.clusters = [], []

    def path(self, *names):
        return os.path.join(self.dir, *names)

    def start(self, argv, log):
        p = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=open(self.path(log), "ab"), stderr=subprocess.STDOUT)
        self.children.append(p)
        return p

    def run(self, *args, stdin=None, check=True, timeout=120):
        r = subprocess.run([BIN, *args], input=stdin, capture_output=True, text=True, timeout=timeout)
        if check and r.returncode:
            raise SetupError("hushdex %s: exit %d: %s" % (" ".join(args[:3]), r.returncode, r.stderr[-600:]))
        return r

    def up(self, name, port, *flags):
        return Cluster(self, name, port, flags)

    def serve(self, command, port, *flags):
        """Starts a gateway or a relay."""
        self.start([BIN, command, "--listen", "127.0.0.1:%d" % port, *flags], "%s-%d.log" % (command, port))
        url = "http://127.0.0.1:%d" % port
        until(command, lambda: get(url + "/health")[0] == 200)
        return url

    def js_client(self):
        """Builds a copy of the TypeScript package, and returns its folder."""
        source, copy = os.path.join(os.environ["SRC"], "js"), self.path("js")
        shutil.copytree(source, copy, ignore=shutil.ignore_patterns("node_modules", "dist", "build"))
        if os.path.isdir(os.path.join(source, "node_modules")):
            os.symlink(os.path.join(os.path.abspath(source), "node_modules"), os.path.join(copy, "node_modules"))
        else:
            subprocess.run(["npm", "ci", "--ignore-scripts"], cwd=copy, check=True, capture_output=True)
        subprocess.run(["node", "node_modules/typescript/bin/tsc"], cwd=copy, check=True, capture_output=True)
        return copy

    def close(self):
        pids = [p["pid"] for c in self.clusters for p in c.info["processes"]]
        for p in self.children:
            if p.poll() is None:
                p.send_signal(signal.SIGCONT)
                p.terminate()
        for p in self.children:
            try:
                p.wait(15)
            except subprocess.TimeoutExpired:
                p.kill()
        for pid in pids:  # only if it is still one of ours
            try:
                if self.dir.encode() in open("/proc/%d/cmdline" % pid, "rb").read():
                    os.kill(pid, signal.SIGKILL)
            except OSError:
                pass
        shutil.rmtree(self.dir, ignore_errors=True)


class Cluster:
    def __init__(self, world, name, port, flags):
        self.world, self.dir = world, world.path(name)
        self.process = world.start([BIN, "up", "--dir", self.dir, "--base-port", str(port), "--cache-mib", "32", *flags], name + ".log")

        def read():
            try:
                return json.load(open(os.path.join(self.dir, "cluster.json")))
            except (OSError, ValueError):
                return None

        self.info = until("the cluster", read)
        world.clusters.append(self)
        self.find, self.front, self.ingest = self.info["find"], self.info.get("front") or [], self.info["ingest"]
        for url in self.find + self.front:
            until(url, lambda: get(url + "/ready")[0] == 200)

    def role(self, role):
        return [p for p in self.info["processes"] if p["role"] == role]

    def publish(self, provider, context, cids, *flags):
        self.world.run(
            "publish",
            "--ingest",
            self.ingest[0],
            "--dir",
            self.dir + "-" + provider,
            "--context",
            context,
            "--addr",
            "/dns4/%s.example/tcp/4001" % provider,
            *flags,
            "-",
            stdin="\n".join(cids) + "\n",
        )

    def admin(self, *args, **options):
        return self.world.run(*args, "--dir", self.dir, **options)


def flag(process, name):
    return process["argv"][process["argv"].index(name) + 1]


GROUP = 4242  # a process that is started with this group ID can be cut off


def enter_namespace():
    """Runs the script again in a network namespace of its own."""
    if os.environ.get("IN_NAMESPACE") == "1":
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    elif subprocess.run(["unshare", "-n", "true"]).returncode:
        print("SET-UP FAILED: no network namespace")
        sys.exit(2)
    else:
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], dict(os.environ, IN_NAMESPACE="1"))


def cut_off(cluster, process):
    """Drops all mesh traffic from and to a process of GROUP. Readers still reach it."""
    if os.readlink("/proc/self/ns/net") == os.readlink("/proc/%d/ns/net" % os.getppid()):
        raise SetupError("not in a network namespace of its own")
    mesh = ",".join(flag(p, "--mesh").split(":")[1] for p in cluster.info["processes"])
    rules = "meta skgid %d tcp dport { %s } drop; tcp dport %s drop;" % (GROUP, mesh, flag(process, "--mesh").split(":")[1])
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table inet cut { chain out { type filter hook output priority 0; %s }; }" % rules)


def balancer(w, fronts, kind):
    """Starts the supplied configuration without TLS."""
    nginx, here = kind == "nginx", "127.0.0.1:%d" % (PORT + 81)
    text = open(os.path.join(os.environ["SRC"], "deploy", "nginx.conf" if nginx else "haproxy.cfg")).read()
    for i, url in enumerate(fronts):
        text = text.replace("10.0.2.%d:443" % (i + 1), url[len("http://") :])
    if nginx:
        text = re.sub(r"(?m)^ *(proxy_)?ssl_.*$", "", text.replace("listen 443 ssl http2", "listen " + here).replace("https://hushdex", "http://hushdex"))
        temporary = "".join("%s_temp_path %s;" % (name, w.path("nginx")) for name in "client_body proxy fastcgi uwsgi scgi".split())
        text = "daemon off; pid %s; error_log stderr; events {} http { %s %s }" % (w.path("nginx.pid"), temporary, text)
    else:
        text = re.sub(r"(?m)^ *default-server ssl .*$", "", re.sub(r"bind :443 .*", "bind " + here, text))
    open(w.path("balancer.conf"), "w").write(text)
    w.start(["nginx", "-e", "stderr", "-c", w.path("balancer.conf")] if nginx else ["haproxy", "-f", w.path("balancer.conf")], "balancer.log")
    until("the balancer", lambda: get("http://" + here + "/ready")[0] == 200)
    return "http://" + here


def main(test):
    """test returns whether the bug shows, and a line that says what was seen."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    world = World()
    try:
        shows, seen = test(world)
        code, verdict = int(shows), ("BUG: " if shows else "OK: ") + seen
    except Exception as e:
        traceback.print_exc()
        code, verdict = 2, "SET-UP FAILED: %s" % str(e).splitlines()[0]
    finally:
        world.close()
    print(("(control) " if CONTROL else "") + verdict)
    sys.exit(code)
