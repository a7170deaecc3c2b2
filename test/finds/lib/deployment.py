"""A cluster's processes: starting them, finding them, and stopping them."""

import json
import os
import signal
import subprocess
from collections.abc import Iterable, Sequence
from typing import Any, Self

from processes import Adopted, Process, takes_cache_flag
from script import HUSHDEX, PORT, SetupFailed, in_private_namespaces, until, wait
from workspace import Workspace


class Deployment(Workspace):
    """It has no process until up() has `hushdex up` start them, or plan() lists them for start(). c["node-1"] gives one by name."""

    def __init__(self, root: str | None = None) -> None:
        super().__init__(root)
        self.procs: list[Process] = []
        self.members: list[Process] = []
        self.workers: list[Process] = []
        self.nodes: list[Process] = []
        self.fronts: list[Process] = []
        self.member_flags: list[str] = []
        self.cache: int | None = None
        self.credentials, self.own_gids = self.path("credentials"), False
        self.listing: dict[str, Any] = {}  # what `hushdex up` says of its cluster
        self.release: str | None = None

    def up(
        self, *flags: str, port: int = PORT, nodes: int | None = 3, release: str | None = None, name: str = "c", patience: float = 90, seconds: float = 60
    ) -> Self:
        """Three nodes take 20 ports, and take_port() begins at port + 31. release: the folder of an earlier release, which runs until upgrade()."""
        self.release, self.patience, self.next_port = release, patience, port + 31
        self.dir, self.credentials = self.path(name), self.path(name, "credentials")
        if release:
            self.program = os.path.join(release, "hushdex")
        argv = [self.program, "up", "--dir", self.dir, "--base-port", str(port)]
        argv += ["--nodes", str(nodes)] if nodes else []
        argv += ["--cache-mib", "32"] if not release or takes_cache_flag(self.program, "up") else []
        self.launcher = self.background([*argv, *flags], name + ".log")
        self.children.remove(self.launcher)  # They are the script's own. This one still ends with its process group.
        listing = self.path(name, "cluster.json")
        until(lambda: os.path.exists(listing) or self.launcher.poll() is not None, seconds)
        if self.launcher.poll() is not None or not os.path.exists(listing):
            raise SetupFailed("hushdex up did not start a cluster; its exit status is %s" % self.launcher.poll())
        with open(listing) as f:
            self.listing = json.load(f)
        self.procs = [Adopted(self, listed) for listed in self.listing["processes"]]
        self.members, self.workers, self.nodes, self.fronts = ([p for p in self.procs if p.role == role] for role in ("catalog", "ingest", "node", "front"))
        return self

    def plan(
        self,
        nodes: int = 3,
        members: int = 3,
        fronts: int = 0,
        workers: int = 1,
        worker_flags: Sequence[str] = ("--open",),
        member_flags: Sequence[str] = (),
        program: str | None = None,
        cache: int = 32,
        patience: float = 120,
        own_gids: bool = False,
    ) -> Self:
        """Makes the credentials, and starts nothing. cache: the MiB of each node and front. cut() needs own_gids."""
        self.program, self.cache, self.patience, self.own_gids = program or self.program, cache, patience, own_gids
        self.member_flags = ["--nodes", str(nodes), *member_flags]
        if not os.path.exists(self.credentials):
            self.run("credentials", "--dir", self.credentials)
        self.members = [self.add_member() for _ in range(members)]
        self.workers = [self.add("ingest", ["--allow-private", *worker_flags]) for _ in range(workers)]
        self.add_nodes(nodes)
        self.fronts = [self.add("front", ["--zone", "abc"[i % 3]]) for i in range(fronts)]
        return self

    def add(self, role: str, flags: Sequence[str] = (), name: str | None = None) -> Process:
        """Plans one more process. One that takes another's name gets a folder of its own."""
        name = name or "%s-%d" % (role, 1 + len(self.named(role)))
        p = Process(self, role, name, self.path(name + "-again" * self.named().count(name)), self.take_port(2), flags)
        p.gid = 20000 + len(self.procs) if self.own_gids and in_private_namespaces() else None
        self.procs.append(p)
        return p

    def add_member(self) -> Process:
        return self.add("catalog", self.member_flags)

    def add_node(self) -> Process:
        self.nodes.append(self.add("node", ["--zone", "abc"[len(self.nodes) % 3]]))
        return self.nodes[-1]

    def add_nodes(self, count: int) -> list[Process]:
        return [self.add_node() for _ in range(count)]

    def __getitem__(self, name: str) -> Process:
        return {p.name: p for p in self.procs}[name]

    def named(self, role: str | None = None) -> list[str]:
        return [p.name for p in self.procs if role in (None, p.role)]

    def catalog(self, members: Sequence[Process] | None = None) -> str:
        return ",".join(m.mesh for m in members or self.members)

    @property
    def where(self) -> list[str]:
        """The flags that lead an operator's command to this cluster. The first release's folder lacks the file that --dir needs."""
        return ["--dir", self.dir] if self.listing and not self.release else ["--catalog", self.catalog(), "--credentials", self.credentials]

    @property
    def find_urls(self) -> list[str]:
        return self.listing["find"] if self.listing else [p.url for p in self.nodes]

    @property
    def front_urls(self) -> list[str]:
        return self.listing.get("front") or [p.url for p in self.fronts]

    @property
    def ingest_urls(self) -> list[str]:
        return self.listing["ingest"] if self.listing else [p.url for p in self.workers]

    def running_worker(self) -> Process:
        return next(w for w in self.workers if w.running())

    def start(self, procs: Iterable[Process] | None = None) -> Self:
        """Starts those that do not run, and does not wait for them."""
        for p in self.procs if procs is None else procs:
            if not p.running():
                p.start()
        return self

    def await_ready(self, procs: Sequence[Process] = ()) -> Self:
        procs = procs or self.procs
        if not until(lambda: all(p.ready() for p in procs), 40):
            raise SetupFailed("the cluster did not become ready: %s" % {p.name: p.why() for p in procs})
        return self

    def stop(self, procs: Sequence[Process], number: int = signal.SIGTERM) -> None:
        """Ends processes that this script started, all at once and even if they are paused. It kills any that takes 20 s."""
        for p in procs:
            p.signal(number)
            p.signal(signal.SIGCONT)
        for p in procs:
            if p.child:
                try:
                    p.child.wait(20)
                except subprocess.TimeoutExpired:
                    p.kill()

    def upgrade(self, stop: int = signal.SIGKILL) -> None:
        """Ends every process of up(release=...), so that its next start runs the new program on its folder."""
        for p in self.procs:
            p.signal(stop)
        wait("all to stop", lambda: not any(p.running() for p in self.procs), 30, 0.05)
        self.program = HUSHDEX
        for p in self.procs:
            p.argv[0] = HUSHDEX
            p.argv += ["--cache-mib", "32"] * (p.role == "node" and "--cache-mib" not in p.argv)

    def close(self) -> None:
        for p in self.procs:
            p.signal(signal.SIGKILL)
        self.children += [p.child for p in self.procs if p.child]
        until(lambda: not any(p.running() for p in self.procs if not p.child), 10, 0.01)
        super().close()
