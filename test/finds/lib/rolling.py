"""A cluster of the last release whose processes change their program one at a time."""

from cases import *


class MixedCluster(Cluster):
    """Its operator's commands are the new program's, until a script sets `program` to `released`."""

    def __init__(self, release: str, *flags: str, nodes: int = 3) -> None:
        super().__init__()
        self.up(*flags, release=release, nodes=nodes)
        self.released, self.program = self.program, HUSHDEX

    def shut_down(self, *names: str) -> None:
        for name in names:
            self[name].signal(signal.SIGTERM)
        wait("a stop in good order", lambda: not any(self[name].running() for name in names), 30, 0.05)

    def start_with(self, program: str, *names: str) -> None:
        for name in names:
            self[name].argv[0] = program
            self[name].start()

    def roll(self, *names: str, to: str = HUSHDEX, ready: str = "/ready") -> None:
        for name in names:
            self.shut_down(name)
            self.start_with(to, name)
            wait(name + " to be ready", lambda: self[name].get(ready, 10)[0] == 200, 60, 0.05)

    def all_but(self, *names: str) -> list[str]:
        return [name for name in self.named() if name not in names]

    def await_leader(self) -> str:
        mesh = wait("a leader", lambda: self.status().get("leader"), 30, 0.05)
        return next(p.name for p in self.members if p.mesh == mesh)

    def await_version(self, version: int) -> None:
        wait("cluster version %d" % version, lambda: self.status().get("rules") == version, 90, 0.05)

    def expect_healthy(self) -> None:
        expect(self.healthy, lambda: "not healthy: %s" % self.problems(), 90)

    def wipe(self, *names: str) -> None:
        for name in names:
            self[name].kill()
            shutil.rmtree(self[name].dir)
