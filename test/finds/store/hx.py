"""Shared by the scripts in this folder: a cluster of real processes, publishing, and a checker."""

import collections
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile

from processes import server_args, spawn
from script import *


def sh(*argv, check=True):
    r = subprocess.run(argv, capture_output=True, text=True)
    if check and r.returncode:
        raise SetupFailed("%s: %s" % (" ".join(argv), r.stderr.strip()))
    return r.stdout


def mh(name, i):
    """The i-th multihash of a named set, in hex."""
    return "1220" + hashlib.sha256(b"%s/%d" % (name.encode(), i)).hexdigest()


def hashes(name, n, first=0, step=1):
    return [mh(name, i) for i in range(first, n, step)]


class Cluster:
    """3 catalog members, workers, nodes and fronts, as `hushdex up` starts them."""

    def __init__(self, nodes=3, fronts=0, workers=1, cache=64, catalog_flags=(), fmt="compact"):
        self.root = tempfile.mkdtemp(prefix="hx-")
        self.procs, self.argv, self.port, self.mounts, self.extra = {}, {}, {}, [], []
        self.cred = self.root + "/credentials"
        sh(HUSHDEX, "credentials", "--dir", self.cred)
        self.members = ["catalog-%d" % i for i in (1, 2, 3)]
        self.workers = ["ingest-%d" % (i + 1) for i in range(workers)]
        self.nodes = ["node-%d" % (i + 1) for i in range(nodes)]
        self.fronts = ["front-%d" % (i + 1) for i in range(fronts)]
        self.catalog = ",".join("127.0.0.1:%d" % (PORT + 2 * i + 1) for i in range(3))
        for i, name in enumerate(self.members + self.workers + self.nodes + self.fronts):
            role, number = name.split("-")
            self.port[name] = p = PORT + 2 * i
            a = [HUSHDEX, *server_args(role, name, self.dir(name), self.cred, self.catalog, p)]
            if role == "catalog":
                a += ["--nodes", str(nodes), "--format", fmt, *catalog_flags]
            elif role == "ingest":
                a += ["--open", "--allow-private"]
            else:
                a += ["--zone", "abc"[(int(number) - 1) % 3], "--cache-mib", str(cache)]
            self.argv[name] = a
            os.makedirs(self.dir(name))

    def dir(self, name):
        return os.path.join(self.root, name)

    def url(self, name):
        return "http://127.0.0.1:%d" % self.port[name]

    def log(self, name):
        with open(os.path.join(self.root, name + ".log"), errors="replace") as f:
            return f.read()

    def tmpfs(self, name, mib):
        sh("mount", "-t", "tmpfs", "-o", "size=%dm" % mib, "none", self.dir(name))
        self.mounts.append(self.dir(name))

    def disk(self, name, mib, mkfs=("mkfs.ext4", "-q", "-m", "0"), options=""):
        """Gives a process a file system of its own, on a loop device that goes with the mount."""
        image = os.path.join(self.root, name + ".img")
        with open(image, "wb") as f:
            f.truncate(mib << 20)
        sh(*mkfs, image)
        sh("mount", "-o", "loop" + options, image, self.dir(name))
        self.mounts.append(self.dir(name))
        return image

    def start(self, name, prefix=()):
        self.procs[name] = spawn([*prefix, *self.argv[name]], os.path.join(self.root, name + ".log"))

    def stop(self, name, sig=signal.SIGKILL):
        p = self.procs[name]
        if p.poll() is None:
            p.send_signal(sig)
        p.wait()

    def alive(self, name):
        return self.procs[name].poll() is None

    def up(self):
        for name in self.argv:
            if name not in self.procs:
                self.start(name)
        if not until(lambda: all(self.ready(n) for n in self.argv), 40):
            raise SetupFailed("the cluster did not become ready: %s" % {n: self.get(n, "/ready") for n in self.argv})
        return self

    def get(self, name, path, timeout=2):
        status, text = fetch(self.url(name) + path, timeout=timeout)
        return status, text.strip()

    def ready(self, name):
        return self.get(name, "/ready")[0] == 200

    def metric(self, name, metric):
        for line in self.get(name, "/metrics")[1].splitlines():
            if line.startswith(metric + " "):
                return float(line.split()[-1])

    def admin(self, *words, timeout=60):
        r = subprocess.run([HUSHDEX, *words, "--catalog", self.catalog, "--credentials", self.cred], capture_output=True, text=True, timeout=timeout)
        return r.returncode, r.stdout + r.stderr

    def publish(self, provider, context=None, content=None, *flags, timeout=60):
        """Reports whether the index acknowledged the change."""
        a = [
            HUSHDEX,
            "publish",
            "--ingest",
            self.url(self.workers[0]),
            "--dir",
            os.path.join(self.root, "publisher-" + provider),
            "--timeout",
            "%ds" % timeout,
            *flags,
        ]
        if "--addr" not in flags and "--remove" not in flags and not os.path.exists(os.path.join(self.root, "publisher-" + provider)):
            a += ["--addr", "/dns4/%s.example/tcp/4001" % provider]
        if context:
            a += ["--context", context]
        if content:
            a += ["--file", "-"]
        r = subprocess.run(a, input="\n".join(content or []) + "\n", capture_output=True, text=True)
        self.last_publish = r.stdout + r.stderr
        return r.returncode == 0

    def must_publish(self, *a, **k):
        if not self.publish(*a, **k):
            raise SetupFailed("publish failed: " + self.last_publish)

    def find(self, content, at=None, *flags):
        a = [HUSHDEX, "find", "--json", *flags]
        for name in at or self.nodes:
            a += ["--index", self.url(name)]
        whole = [] if at else [self.url(name) for name in self.nodes]
        r = naming_if_needed(lambda more: subprocess.run(a + more, input="\n".join(content) + "\n", capture_output=True, text=True), whole)
        answers = [json.loads(line) for line in r.stdout.splitlines()]
        return answers + [{"error": r.stderr.strip(), "reason": "no answer"}] * (len(content) - len(answers))

    def check(self, content, at=None, *flags):
        """Counts the lookups that found the content, found nobody, or failed for each reason."""
        return collections.Counter(a.get("reason") or ("found" if a["records"] else "nobody") for a in self.find(content, at, *flags))

    def close(self):
        for p in [*self.procs.values(), *self.extra]:
            if p.poll() is None:
                p.kill()
        for m in self.mounts:
            sh("fsfreeze", "-u", m, check=False)
        for p in [*self.procs.values(), *self.extra]:
            p.wait()
        for m in reversed(self.mounts):
            sh("umount", "-l", m, check=False)
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for name in os.listdir(self.root):
                if name.endswith(".log"):
                    shutil.copy(os.path.join(self.root, name), os.environ["KEEP_LOGS"])
        shutil.rmtree(self.root, ignore_errors=True)


def main(test, **options):
    """Runs test(cluster), which returns (bug shows, verdict)."""
    clusters = []

    def run():
        clusters.append(Cluster(**options))
        return test(clusters[0])

    sys.exit(conclude(run, lambda: [c.close() for c in clusters]))
