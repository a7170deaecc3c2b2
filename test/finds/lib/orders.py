"""The operator's commands, and the manual's recipes that are made of them."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from typing import Any, Self

from deployment import Deployment
from processes import Process
from script import SetupFailed, say, until, wait
from workspace import Result


def succeeds(command: subprocess.Popen, seconds: float = 60) -> bool:
    """Says whether a command of Cluster.spawn exits with 0 in time."""
    if until(lambda: command.poll() is not None, seconds) and command.returncode:
        print(command.stdout.read())
    return command.poll() == 0


class Orders(Deployment):
    _last_said = ""

    def admin(self, *args: str, quiet: bool = False, **options: Any) -> Result:
        """Gives an operator's command, with the options of run(). It prints how that ended, unless it would repeat itself."""
        r = self.run(*args, *self.where, **options)
        shown = " | ".join(line for line in r.text.splitlines() if not line.startswith("No backup has this change"))
        said = "$ hushdex %s -> exit %d %s" % (" ".join(args).replace(self.root + "/", "")[:200], r.returncode, shown[:900])
        if not quiet and said != self._last_said:
            self._last_said = said
            say(said)
        return r

    def spawn(self, *args: str) -> subprocess.Popen:
        """Starts an operator's command, and does not wait for it."""
        command = subprocess.Popen([self.program, *args, *self.where], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.children.append(command)
        return command

    def _report(self) -> tuple[dict[str, Any], str]:
        r = self.admin("status", "--json", check=False, quiet=True)
        try:
            return json.loads(r.stdout), ""
        except ValueError:
            return {}, r.stderr

    def status(self) -> dict[str, Any]:
        """Returns the report of `status --json`. If there is none, the command's error is its one problem."""
        report, error = self._report()
        return report or {"problems": [error]}

    def problems(self) -> list[str] | None:
        """Returns only the problems that a report names."""
        return self._report()[0].get("problems")

    def healthy(self) -> bool:
        return self.admin("status", check=False, quiet=True).returncode == 0

    def await_healthy(self, seconds: float = 60) -> Self:
        wait("a healthy cluster", self.healthy, seconds)
        return self

    def leader(self) -> Process:
        for _ in range(20):
            mesh = self.status().get("leader")
            for p in self.procs:
                if p.mesh == mesh:
                    return p
            time.sleep(0.5)
        raise SetupFailed("no leader")

    def start_spares(self, count: int) -> list[Process]:
        spares = [p.start() for p in self.add_nodes(count)]
        wait("the spares", lambda: {p.name for p in spares} <= {n["name"] for n in self.status().get("nodes") or []})
        return spares

    def forget(self, *args: str) -> subprocess.Popen:
        """Starts `provider reset --forget`. succeeds() waits for it."""
        return self.spawn("provider", "reset", "--forget", "--wait", "1h", *args)

    def begin_reset(self, provider: str) -> Callable[[], Any]:
        """Gives a plain `provider reset`, or with RESET=forget `reset --forget`. Returns a function that waits for its end."""
        if os.environ.get("RESET") == "forget":
            order = self.forget(provider)
            wait("the order", lambda: order.poll() is not None or self.rebuild(provider), 30, 0.05)
            return lambda: wait("the rebuild", lambda: succeeds(order, 150), 0)
        self.admin("provider", "reset", provider)
        sent = lambda: "To be sent again" not in self.admin("provider", "status", provider, quiet=True).stdout
        return lambda: wait("the entries to be sent again", sent, 150, 0.05)

    def reset(self, provider: str) -> None:
        self.begin_reset(provider)()

    def rebuild(self, provider: str) -> str:
        """Returns what `provider status` says of a rebuild, such as 'waiting: "reason"'."""
        lines = self.admin("provider", "status", provider, check=False, quiet=True).stdout.splitlines()
        return next((line.split(None, 1)[1] for line in lines if line.startswith("Rebuild")), "")

    def orders(self) -> str:
        """Returns the path of the operator's saved orders."""
        return os.path.join(self.credentials, "admin", "orders")

    def back_up(self, check: bool = True) -> bool:
        return self.admin("catalog", "backup", self.path("backup"), check=check).returncode == 0

    def restore(self, backup: str, *flags: str) -> None:
        """Follows docs/catalog.md up to `catalog open`. The workers keep running."""
        self.stop(self.nodes + self.fronts)
        self.stop(self.members)
        for p in self.members + (self.nodes + self.fronts if "--reindex" in flags else []):
            p.wipe()
        self._restore(backup, *flags)
        self.start(self.members)
        self.start()

    def restore_backup(self, *flags: str) -> None:
        """Kills every process and loses its disk, and then reindexes from back_up(), up to `catalog open`."""
        for p in self.procs:
            p.kill()
            shutil.rmtree(p.dir)
        self._restore(self.path("backup"), "--keep", self.orders(), "--reindex", *flags)
        self.start()

    def restore_reindex(self, *flags: str) -> None:
        self.back_up()
        self.restore_backup(*flags)

    def _restore(self, backup: str, *flags: str) -> None:
        r = self.run("catalog", "restore", backup, "--dir", self.members[0].dir, *flags)
        say(("$ hushdex catalog restore %s -> %s" % (" ".join(flags), r.stderr.strip()[-300:])).replace(self.root + "/", ""))

    def open(self, seconds: float = 40, pause: float = 0.5, check: bool = False) -> bool:
        """Repeats `catalog open`, without --force, until it succeeds. Returns whether it did."""
        return wait("catalog open", lambda: self.admin("catalog", "open", check=False).returncode == 0, seconds, pause, needed=check)
