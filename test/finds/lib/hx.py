"""Shared code: a Hushdex cluster of real processes, driven by its own commands."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from blocks import cid
from processes import Process, spawn
from script import *


def cids(label, n):
    return [cid("%s %d" % (label, i)) for i in range(n)]


def get(url, timeout=2):
    return fetch(url, timeout=timeout)


class Proc(Process):
    def __init__(self, cluster, role, name, flags):
        folder = os.path.join(cluster.root, name + "-again" * sum(p.name == name for p in cluster.procs))
        super().__init__(role, name, folder, cluster.take_port(2), flags)
        self.c = cluster
        self.gid = 20000 + len(cluster.procs)  # lets a firewall rule name this process

    def new_address(self):
        self.listen_at(self.c.take_port(2))

    def start(self, catalog=None, extra=()):
        argv = [HUSHDEX, *self.args(self.c.credentials, catalog or self.c.catalog()), *extra]
        self.child = spawn(argv, self.log, group=self.gid if in_private_namespaces() else None)
        return self

    def kill(self):
        if self.running():
            self.child.kill()
            self.child.wait()

    def stop(self):
        if self.running():
            self.child.terminate()
            self.child.wait(30)

    def snapshot(self, to):
        """Copies the folder as a snapshot of the volume would."""
        self.signal(signal.SIGSTOP)
        time.sleep(0.1)
        subprocess.run(["cp", "-a", self.dir, to], check=True)
        self.signal(signal.SIGCONT)

    def logged(self, text):
        return open(self.log, errors="replace").read().count(text)

    def ready(self):
        return get(self.url + "/ready")[0] == 200

    def why(self):
        return get(self.url + "/ready")[1].strip()


class Cluster:
    def __init__(self):
        self.root = tempfile.mkdtemp(prefix="hushdex-")
        self.next_port = PORT
        self.credentials = os.path.join(self.root, "credentials")
        self.procs, self.members, self.nodes, self.workers, self.mounts, self.others = [], [], [], [], [], []
        self.member_flags, self.rules = [], False

    def take_port(self, count=1):
        self.next_port += count
        return self.next_port - count

    def add(self, role, name, flags=()):
        p = Proc(self, role, name, flags)
        self.procs.append(p)
        return p

    def member(self):
        return self.add("catalog", "catalog-%d" % (1 + sum(p.role == "catalog" for p in self.procs)), self.member_flags)

    def node(self):
        n = len(self.nodes)
        self.nodes.append(self.add("node", "node-%d" % (n + 1), ["--zone", "abc"[n % 3], "--cache-mib", "64"]))
        return self.nodes[-1]

    def plan(self, members=3, nodes=3, workers=1, member_flags=(), worker_flags=()):
        self.member_flags = ["--nodes", str(nodes)] + list(member_flags)
        self.members = [self.member() for _ in range(members)]
        for _ in range(nodes):
            self.node()
        self.workers = [self.add("ingest", "ingest-%d" % (i + 1), ["--open", "--allow-private"] + list(worker_flags)) for i in range(workers)]
        return self

    def start(self):
        subprocess.run([HUSHDEX, "credentials", "--dir", self.credentials], check=True, capture_output=True)
        for p in self.procs:
            p.start()
        wait("a healthy cluster", self.healthy, 60)
        return self

    def catalog(self, members=None):
        return ",".join(m.mesh for m in members or self.members)

    def admin(self, *args, timeout=90):
        r = subprocess.run([HUSHDEX, *args, "--catalog", self.catalog(), "--credentials", self.credentials], capture_output=True, text=True, timeout=timeout)
        return r.returncode, (r.stdout + r.stderr).strip()

    def must(self, *args, **kw):
        code, text = self.admin(*args, **kw)
        if code != 0:
            raise SetupFailed("%s: %s" % (" ".join(args), text))
        return text

    def healthy(self):
        return self.admin("status")[0] == 0

    def status(self):
        text = self.admin("status", "--json")[1]
        try:
            return json.JSONDecoder().raw_decode(text)[0]
        except ValueError:
            return {}

    def problems(self):
        return self.status().get("problems")

    def leader(self):
        for _ in range(20):
            s = self.status()
            for m in self.procs:
                if m.mesh == s.get("leader"):
                    return m
            time.sleep(0.5)
        raise SetupFailed("no leader")

    def publish(self, context, cids=(), provider="provider", timeout=20, flags=(), addr="/dns4/example.org/tcp/4001"):
        """Returns whether the change was acknowledged in time."""
        argv = [
            HUSHDEX,
            "publish",
            "--ingest",
            self.workers[0].url,
            "--dir",
            os.path.join(self.root, provider),
            "--listen",
            "127.0.0.1:%d" % self.provider_port(provider),
            "--timeout",
            "%ds" % timeout,
            *flags,
        ]
        argv += ["--context", context] if context else []
        argv += ["--addr", addr] if addr and "--remove" not in flags else []
        argv += ["--file", "-"] if cids else []
        r = subprocess.run(argv, input="\n".join(cids), capture_output=True, text=True)
        self.last_publish = (r.stdout + r.stderr).strip()
        return r.returncode == 0

    def must_publish(self, *args, **kw):
        if not self.publish(*args, **kw):
            raise SetupFailed("not acknowledged: " + self.last_publish)

    def provider_port(self, provider, ports={}):
        if provider not in ports:
            ports[provider] = self.take_port()
        return ports[provider]

    def find(self, cids, nodes=None, flags=()):
        """Returns the lines of `hushdex find --json`, decoded."""
        argv = [HUSHDEX, "find", "--json", *flags]
        for n in nodes or self.nodes:
            argv += ["--index", n.url]
        whole = [] if nodes else [n.url for n in self.nodes]
        r = naming_if_needed(lambda more: subprocess.run(argv + more, input="\n".join(cids), capture_output=True, text=True), whole)
        self.last_find = r.stderr.strip()
        return [json.loads(line) for line in r.stdout.splitlines() if line.startswith("{")]

    def count(self, cids, **kw):
        """Returns how many were found, absent and failed."""
        lines = self.find(cids, **kw)
        found = sum(1 for l in lines if l.get("records"))
        absent = sum(1 for l in lines if not l.get("records") and not l.get("error"))
        return found, absent, len(cids) - found - absent

    def nft(self, text):
        assert in_private_namespaces()
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def cut(self, a, b):
        """Drops all mesh packets between two processes."""
        if not self.rules:
            self.nft("table inet hx { chain out { type filter hook output priority 0; }\n}\n")
            self.rules = True
        for x, y in ((a, b), (b, a)):
            self.nft("add rule inet hx out meta skgid %d tcp dport %d drop\n" % (x.gid, y.mesh_port))

    def heal(self):
        if self.rules:
            self.nft("flush chain inet hx out\n")

    def small_disk(self, p, mib):
        assert in_private_namespaces()
        os.makedirs(p.dir, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%dm" % mib, "tmpfs", p.dir], check=True)
        self.mounts.append(p.dir)

    def close(self):
        for p in self.procs:
            p.kill()
        for p in self.others:
            p.kill()
            p.wait()
        for path in reversed(self.mounts):
            subprocess.run(["umount", "-l", path])
        if os.environ.get("KEEP") == "1":
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def main(scenario):
    """scenario(cluster) returns (whether the bug shows, a one-line verdict)."""
    c = Cluster()
    sys.exit(conclude(lambda: scenario(c), c.close))
