"""A script's folder, ports and child processes, which all go when it ends."""

import contextlib
import math
import os
import shutil
import signal
import subprocess
import tempfile
import threading
from collections.abc import Sequence
from typing import Any

from script import HUSHDEX, PORT, SetupFailed, until

NO_LIMIT = math.inf

_open: list["Workspace"] = []


class Result(subprocess.CompletedProcess):
    """How a command ended."""

    @property
    def text(self) -> str:
        return (self.stdout + self.stderr).strip()

    @property
    def outcome(self) -> tuple[int, str]:
        return self.returncode, self.text


def spawn(argv: Sequence[str], log: str, **options: Any) -> subprocess.Popen:
    with open(log, "ab") as out:
        return subprocess.Popen(argv, stdout=out, stderr=out, **{"stdin": subprocess.DEVNULL, **options})


def sh(*argv: str, check: bool = True) -> str:
    """Runs one of the system's tools, and returns its output."""
    r = subprocess.run(argv, capture_output=True, text=True)
    if check and r.returncode:
        raise SetupFailed("%s: %s" % (" ".join(argv), r.stderr.strip()))
    return r.stdout


class Workspace:
    """What a script adds to `children` is killed at the end, and its `mounts` are unmounted. KEEP=1 keeps the folder."""

    def __init__(self, root: str | None = None, patience: float = 120) -> None:
        """patience: the seconds that a command may take, unless it has a timeout of its own."""
        self.root = root or tempfile.mkdtemp(prefix="hushdex-")
        self.program, self.patience, self.next_port = HUSHDEX, patience, PORT
        self.children: list[Any] = []
        self.mounts: list[str] = []
        self._owns_root, self._ports = not root, threading.Lock()
        self._groups: list[subprocess.Popen] = []
        _open.append(self)

    def path(self, *names: str) -> str:
        return os.path.join(self.root, *names)

    def write(self, name: str, content: bytes | str | list[str]) -> str:
        """Writes a file, with a list as its lines, and returns its path."""
        if isinstance(content, list):
            content = "".join(line + "\n" for line in content)
        with open(self.path(name), "wb") as f:
            f.write(content if isinstance(content, bytes) else content.encode())
        return self.path(name)

    def take_port(self, count: int = 1) -> int:
        with self._ports:
            self.next_port += count
            return self.next_port - count

    def background(self, argv: Sequence[str], log: str = "background.log", **options: Any) -> subprocess.Popen:
        """Starts any program in a process group of its own, so that its children end with it."""
        child = spawn(argv, self.path(log), process_group=0, **options)
        self._groups.append(child)
        self.children.append(child)
        return child

    def run(self, *args: str, check: bool = True, stdin: str = "", timeout: float | None = None, may_hang: bool = False, program: str | None = None) -> Result:
        """Runs a command of Hushdex. One that outlasts its time raises TimeoutExpired, or with may_hang gives the exit status 124."""
        seconds = timeout or self.patience
        try:
            r = subprocess.run([program or self.program, *args], input=stdin, capture_output=True, text=True, timeout=None if seconds == NO_LIMIT else seconds)
            result = Result(r.args, r.returncode, r.stdout, r.stderr)
        except subprocess.TimeoutExpired:
            if not may_hang:
                raise
            result = Result(args, 124, "", "no end after %d s" % seconds)
        if check and result.returncode:
            raise SetupFailed("hushdex %s: exit %d: %s" % (" ".join(args)[:200], result.returncode, result.text[-2000:]))
        return result

    def close(self) -> None:
        for leader in self._groups:
            if leader.poll() is None:
                os.killpg(leader.pid, signal.SIGKILL)
        for child in self.children:
            child.kill()
        until(lambda: all(child.poll() is not None for child in self.children if isinstance(child, subprocess.Popen)), 20, 0.01)
        for mount in reversed(self.mounts):
            sh("umount", "-l", mount, check=False)
        if os.environ.get("KEEP") == "1":
            print("kept", self.root)
        elif self._owns_root:
            shutil.rmtree(self.root, ignore_errors=True)
        with contextlib.suppress(ValueError):
            _open.remove(self)


def close_all() -> None:
    for workspace in _open[::-1]:
        workspace.close()
