"""One server of a cluster: starting it, ending it, and looking at it."""

import functools
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, Self

from script import fetch, until
from workspace import spawn

if TYPE_CHECKING:
    from deployment import Deployment


@functools.cache
def takes_cache_flag(program: str, command: str) -> bool:
    """The first releases have no --cache-mib."""
    return "--cache-mib" in subprocess.run([program, command, "--help"], capture_output=True, text=True).stdout


class Process:
    """A server, which may be started many times. It listens on a port, and has its mesh on the next."""

    def __init__(self, cluster: "Deployment", role: str, name: str, folder: str, port: int, flags: Sequence[str] = ()) -> None:
        self.cluster, self.role, self.name, self.dir, self.log, self.flags = cluster, role, name, folder, folder + ".log", list(flags)
        self.cache = cluster.cache if role in ("node", "front") else None  # in MiB, unless the flags give it
        self.gid: int | None = None  # lets a firewall rule name this process
        self.child: subprocess.Popen | None = None
        self.listen_at(port)

    def listen_at(self, port: int) -> None:
        self.port, self.mesh_port = port, port + 1
        self.url, self.mesh = f"http://127.0.0.1:{port}", f"127.0.0.1:{port + 1}"

    def new_address(self) -> None:
        self.listen_at(self.cluster.take_port(2))

    def args(self, credentials: str, catalog: str) -> list[str]:
        own = {"name": self.name, "dir": self.dir, "credentials": credentials, "catalog": catalog}
        own |= {"mesh": f"127.0.0.1:{self.port + 1}", "listen": f"127.0.0.1:{self.port}"}
        return [self.role, *(word for flag, value in own.items() for word in ("--" + flag, value)), *self.flags]

    def command(self, catalog: str | None = None) -> list[str]:
        c = self.cluster
        argv = [c.program, *self.args(c.credentials, catalog or c.catalog())]
        if self.cache and "--cache-mib" not in argv and takes_cache_flag(c.program, "node"):
            argv += ["--cache-mib", str(self.cache)]
        return argv

    def start(self, *more: str, catalog: str | None = None, wrap: Sequence[str] = ()) -> Self:
        """more: flags for this start alone. wrap: a command that runs the server, such as strace."""
        self.child = spawn([*wrap, *self.command(catalog), *more], self.log, group=self.gid)
        return self

    @property
    def pid(self) -> int:
        return self.child.pid

    def running(self) -> bool:
        return self.child is not None and self.child.poll() is None

    def signal(self, number: int) -> None:
        if self.running():
            os.kill(self.pid, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        if self.child:
            self.child.wait()
        until(lambda: not self.running(), 10, 0.01)

    def stop(self, seconds: float | None = 30) -> None:
        """Expects a stop in good order. Cluster.stop falls back on a kill."""
        self.signal(signal.SIGTERM)
        if self.child:
            self.child.wait(seconds)

    def wipe(self) -> None:
        shutil.rmtree(self.dir, ignore_errors=True)

    def snapshot(self, to: str) -> None:
        """Copies the folder as a snapshot of the volume would."""
        self.signal(signal.SIGSTOP)
        time.sleep(0.1)
        subprocess.run(["cp", "-a", self.dir, to], check=True)
        self.signal(signal.SIGCONT)

    def get(self, path: str, timeout: float = 5) -> tuple[int, str]:
        status, text = fetch(self.url + path, timeout=timeout)
        return status, text.strip()

    def ready(self) -> bool:
        return self.get("/ready", 2)[0] == 200

    def why(self) -> str:
        return self.get("/ready", 2)[1]

    def metric(self, name: str) -> float | None:
        return next((float(line.split()[-1]) for line in self.get("/metrics", 2)[1].splitlines() if line.startswith(name + " ")), None)

    def mib(self, field: str = "VmHWM") -> int:
        """Returns a figure of its memory, or 0 once it has ended."""
        try:
            with open("/proc/%d/status" % self.pid) as f:
                return next(int(line.split()[1]) >> 10 for line in f if line.startswith(field))
        except (OSError, StopIteration):
            return 0

    def read_log(self) -> str:
        with open(self.log, errors="replace") as log:
            return log.read()

    def logged(self, text: str) -> int:
        return self.read_log().count(text)

    def tail(self, lines: int = 10) -> str:
        return "".join(self.read_log().splitlines(True)[-lines:]).strip()


class Adopted(Process):
    """A server that `hushdex up` started. It starts again with the same `argv`, which a script may edit."""

    def __init__(self, cluster: "Deployment", listed: dict[str, Any]) -> None:
        self.argv: list[str] = listed["argv"]
        super().__init__(cluster, listed["role"], listed["name"], listed["dir"], int(self.flag("--listen").rsplit(":", 1)[1]))
        self.log, self.first_pid, self.mesh = listed["log"], listed["pid"], self.flag("--mesh")
        self.mesh_port, self._began = int(self.mesh.rsplit(":", 1)[1]), _start_time(self.first_pid)

    def flag(self, name: str) -> str:
        return self.argv[self.argv.index(name) + 1]

    def command(self, catalog: str | None = None) -> list[str]:
        return self.argv

    @property
    def pid(self) -> int:
        return self.child.pid if self.child else self.first_pid

    def running(self) -> bool:
        return super().running() if self.child else self._began is not None and _start_time(self.first_pid) == self._began


def _start_time(pid: int) -> str | None:
    """Tells a live process from one that has ended, and from a later one with its ID."""
    try:
        with open("/proc/%d/stat" % pid) as stat:
            fields = stat.read().rsplit(")", 1)[1].split()
    except OSError:
        return None
    return None if fields[0] == "Z" else fields[19]
