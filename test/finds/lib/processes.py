"""Starts Hushdex's servers, one by one or through `hushdex up`."""

import json
import os
import shutil
import subprocess
from collections.abc import Sequence
from typing import Any

from script import SetupFailed, until


def spawn(argv: Sequence[str], log: str, **options: Any) -> subprocess.Popen:
    with open(log, "ab") as out:
        return subprocess.Popen(argv, stdout=out, stderr=out, **{"stdin": subprocess.DEVNULL, **options})


def server_args(role: str, name: str, folder: str, credentials: str, catalog: str, port: int) -> list[str]:
    """Returns the arguments of a server that listens on port, and has its mesh on the next."""
    flags = {"name": name, "dir": folder, "credentials": credentials, "catalog": catalog, "mesh": f"127.0.0.1:{port + 1}", "listen": f"127.0.0.1:{port}"}
    return [role, *(word for flag, value in flags.items() for word in ("--" + flag, value))]


def await_up(up: subprocess.Popen, folder: str, seconds: float) -> dict[str, Any]:
    """Waits for `hushdex up` to start its cluster, and returns the cluster's description."""
    listing = os.path.join(folder, "cluster.json")
    until(lambda: os.path.exists(listing) or up.poll() is not None, seconds)
    if up.poll() is not None or not os.path.exists(listing):
        raise SetupFailed("hushdex up did not start a cluster; its exit status is %s" % up.poll())
    with open(listing) as f:
        return json.load(f)


class Process:
    """One server, which may be started many times. It takes two ports."""

    def __init__(self, role: str, name: str, folder: str, port: int, flags: Sequence[str]) -> None:
        self.role, self.name, self.dir, self.log, self.flags = role, name, folder, folder + ".log", list(flags)
        self.child: subprocess.Popen | None = None
        self.listen_at(port)

    def listen_at(self, port: int) -> None:
        self.port, self.mesh_port = port, port + 1
        self.url, self.mesh = f"http://127.0.0.1:{port}", f"127.0.0.1:{port + 1}"

    def args(self, credentials: str, catalog: str) -> list[str]:
        return server_args(self.role, self.name, self.dir, credentials, catalog, self.port) + self.flags

    def running(self) -> bool:
        return self.child is not None and self.child.poll() is None

    def signal(self, number: int) -> None:
        if self.running():
            self.child.send_signal(number)

    def wipe(self) -> None:
        shutil.rmtree(self.dir, ignore_errors=True)

    def tail(self, lines: int = 10) -> str:
        with open(self.log, errors="replace") as log:
            return "".join(log.readlines()[-lines:]).strip()
