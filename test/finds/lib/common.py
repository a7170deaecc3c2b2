"""Starts real Hushdex processes, and ends them."""

import hashlib
import json  # noqa: F401 (scripts take it from here)
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile

from blocks import Cid
from keys import mh as sha256_mh, varint
from processes import await_up, spawn
from script import *


def cid_text(mh, codec=0x55):
    return str(Cid(b"\x01" + varint(codec) + mh))


def cid_of(text):
    return cid_text(sha256_mh(text.encode()))


def slot(text):
    """Returns the first 16 bits of the key of cid_of(text)."""
    return int.from_bytes(hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0") + sha256_mh(text.encode())).digest()[:2], "big")


def get(url, timeout=10, data=None, headers={}):
    return request(url, data, headers=headers, timeout=timeout)


class World:
    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="hushdex-test-")
        self.children, self.clusters = [], []

    def path(self, *names):
        return os.path.join(self.dir, *names)

    def start(self, argv, log):
        p = spawn(argv, self.path(log))
        self.children.append(p)
        return p

    def run(self, *args, stdin=None, check=True, timeout=120):
        r = subprocess.run([HUSHDEX, *args], input=stdin, capture_output=True, text=True, timeout=timeout)
        if check and r.returncode:
            raise SetupFailed("hushdex %s: exit %d: %s" % (" ".join(args[:3]), r.returncode, r.stderr[-600:]))
        return r

    def up(self, name, port, *flags):
        return Cluster(self, name, port, flags)

    def serve(self, command, port, *flags):
        """Starts a gateway or a relay."""
        self.start([HUSHDEX, command, "--listen", "127.0.0.1:%d" % port, *flags], "%s-%d.log" % (command, port))
        url = "http://127.0.0.1:%d" % port
        wait(command, lambda: get(url + "/health")[0] == 200)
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
        self.process = world.start([HUSHDEX, "up", "--dir", self.dir, "--base-port", str(port), "--cache-mib", "32", *flags], name + ".log")
        self.info = await_up(self.process, self.dir, 60)
        world.clusters.append(self)
        self.find, self.front, self.ingest = self.info["find"], self.info.get("front") or [], self.info["ingest"]
        for url in self.find + self.front:
            wait(url, lambda: get(url + "/ready")[0] == 200)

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


def cut_off(cluster, process):
    """Drops all mesh traffic from and to a process of GROUP. Readers still reach it."""
    if os.readlink("/proc/self/ns/net") == os.readlink("/proc/%d/ns/net" % os.getppid()):
        raise SetupFailed("not in a network namespace of its own")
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
    wait("the balancer", lambda: get("http://" + here + "/ready")[0] == 200)
    return "http://" + here


def main(test):
    """test returns whether the bug shows, and a line that says what was seen."""
    world = World()
    sys.exit(conclude(lambda: test(world), world.close))
