"""Faults of a cluster's links and disks. A script that makes one calls private_namespaces() first."""

import os
import subprocess
from collections.abc import Sequence

from deployment import Deployment
from processes import Process
from script import in_private_namespaces
from workspace import sh


class Faults(Deployment):
    _has_rules = False
    _loop_mounts: tuple[str, ...] = ()

    def nft(self, text: str) -> None:
        assert in_private_namespaces()
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def cut(self, a: Process, b: Process) -> None:
        """Drops all mesh packets between two processes of plan(own_gids=True)."""
        if not self._has_rules:
            self.nft("table inet hx { chain out { type filter hook output priority 0; }\n}\n")
            self._has_rules = True
        for x, y in ((a, b), (b, a)):
            self.nft("add rule inet hx out meta skgid %d tcp dport %d drop\n" % (x.gid, y.mesh_port))

    def heal(self) -> None:
        if self._has_rules:
            self.nft("flush chain inet hx out\n")

    def small_disk(self, p: Process, mib: int) -> None:
        """Puts a process's folder in memory."""
        self.mount(p.dir, "-t", "tmpfs", "-o", "size=%dm" % mib, "tmpfs")

    def loop_disk(self, p: Process, mib: int, mkfs: Sequence[str] = ("mkfs.ext4", "-q", "-m", "0"), options: str = "") -> str:
        """Gives a process a file system of its own, on a loop device that goes with the mount. Returns the image's path."""
        image = self.path(p.name + ".img")
        with open(image, "wb") as f:
            f.truncate(mib << 20)
        sh(*mkfs, image)
        self.mount(p.dir, "-o", "loop" + options, image)
        self._loop_mounts += (p.dir,)
        return image

    def mount(self, folder: str, *what: str) -> None:
        os.makedirs(folder, exist_ok=True)
        sh("mount", *what, folder)
        self.mounts.append(folder)

    def close(self) -> None:
        for mount in self._loop_mounts:
            sh("fsfreeze", "-u", mount, check=False)  # a process that waits for a frozen disk cannot die
        super().close()
