"""A cluster of the last release whose processes change their program one at a time."""

from cases import *


class MixedCluster(Cluster):
    """Its operator's commands are the new program's, unless `old` is set."""

    def __init__(self, release: str, *flags: str, nodes: int = 3) -> None:
        super().__init__(*flags, release=release, nodes=nodes)
        self.released, self.old = self.old, None

    def report(self) -> dict:
        return json.loads(self.admin("status", "--json", check=False).stdout or "{}")

    def stop(self, *names: str) -> None:
        for name in names:
            self.signal(name, signal.SIGTERM)
        need(lambda: not any(map(self.alive, names)), 30, "a stop in good order")

    def start_with(self, program: str, *names: str) -> None:
        for name in names:
            self.procs[name]["argv"][0] = program
            self.start(name)

    def url(self, name: str) -> str:
        argv = self.procs[name]["argv"]
        return "http://" + argv[argv.index("--listen") + 1]

    def roll(self, *names: str, to: str = HUSHDEX, ready: str = "/ready") -> None:
        for name in names:
            self.stop(name)
            self.start_with(to, name)
            need(lambda: request(self.url(name) + ready)[0] == 200, 60, name + " to be ready")

    def all_but(self, *names: str) -> list[str]:
        return [name for name in self.procs if name not in names]

    def leader(self) -> str:
        mesh = need(lambda: self.report().get("leader"), 30, "a leader")
        return next(name for name, p in self.procs.items() if p["role"] == "catalog" and p["argv"][p["argv"].index("--mesh") + 1] == mesh)

    def await_version(self, version: int) -> None:
        need(lambda: self.report().get("rules") == version, 90, "cluster version %d" % version)

    def await_healthy(self) -> None:
        expect(lambda: self.admin("status", check=False).returncode == 0, lambda: "not healthy: %s" % self.report().get("problems"), 90)

    def wipe(self, *names: str) -> None:
        for name in names:
            self.kill(name)
            shutil.rmtree(self.procs[name]["dir"])
