"""Publishing to a cluster, with a mock publisher or with `hushdex publish`, and asking its workers what came of it."""

import json
import time
from collections.abc import Callable, Sequence
from typing import Any

from blocks import hashes, json_announce
from mocks import Chain, Server
from orders import Orders
from script import SetupFailed, request, until, wait
from workspace import NO_LIMIT


class Publishing(Orders):
    last_publish = ""  # what the last publish_cids() printed

    def __init__(self, root: str | None = None) -> None:
        super().__init__(root)
        self.servers: list[Server] = []
        self._provider_ports: dict[str, int] = {}

    def ask_worker(self, path: str, *args: Any, **options: Any) -> tuple[int, bytes]:
        """Makes a request of the first worker that is available."""
        for url in self.ingest_urls:
            code, body = request(url + path, *args, **options)
            if code not in (0, 503):
                break
        return code, body

    def worker_json(self, path: str) -> Any:
        code, body = self.ask_worker(path)
        return json.loads(body) if code == 200 else {}

    def ad_status(self, ad: object) -> dict[str, Any]:
        return self.worker_json("/sync/status/ad/%s" % ad)

    def chain_status(self, chain: Chain) -> dict[str, Any]:
        return self.worker_json("/sync/status/" + chain.id)

    def state(self, ad: object) -> str | None:
        return self.ad_status(ad).get("State")

    def await_state(self, ad: object, state: str = "acknowledged", seconds: float = 40) -> None:
        if not until(lambda: self.state(ad) == state, seconds):
            raise SetupFailed("expected %s, got %s" % (state, self.ad_status(ad)))

    def serve(self, chain: Chain) -> Server:
        server = Server(chain, self.take_port())
        self.servers.append(server)
        return server

    def announce(self, server: Server, head: object = None) -> None:
        announce = json_announce(head or server.chain.head, server.multiaddr())
        wait("an announce to be taken", lambda: self.ask_worker("/announce", *announce)[0] == 204, 30, 0.05)

    def publish(self, server: Server) -> None:
        self.announce(server)
        self.await_state(server.chain.head)

    def publish_pruned(self, server: Server, state: str = "acknowledged") -> None:
        """Is `publish` for a chain that waits at a missing advertisement, and gets the order that its status names."""
        cure = ["provider", "skip", server.chain.id, "--drop-earlier"]
        self.announce(server)
        wait("the wait at a missing advertisement", lambda: " ".join(cure) in self.chain_status(server.chain).get("Reason", ""), 40, 0.05)
        self.admin(*cure)
        self.await_state(server.chain.head, state)

    def accept_when_asked(self, chain: Chain, unchanged: Callable[[], bool], seconds: float = 40) -> bool:
        """Says whether a new chain has no effect for longer than any other proof takes, and whether its status names the cure, which it then runs."""
        cure = ["provider", "accept", chain.id, "--ad", str(chain.head)]
        if until(lambda: not unchanged(), seconds, 0.5) or " ".join(cure) not in self.chain_status(chain).get("Reason", ""):
            return False
        return self.admin(*cure, check=False).returncode == 0

    def delete_after(self, silence: str = "4s") -> None:
        """Has the workers of up() delete silent providers. Silence counts only while another publisher answers, so it adds one."""
        for worker in self.workers:
            worker.argv += ["--poll", "1s", "--delete-after", silence]
            worker.kill()
            worker.start()
        other = Chain()
        other.ad(b"other", hashes("other", 5))
        self.publish(self.serve(other))

    def await_deletion(self, provider: str) -> None:
        """Without --hide-after, only a deletion takes a silent provider out of /providers."""
        wait("the deletion", lambda: self.ask_worker("/providers/" + provider)[0] == 404, 60, 0.05)
        time.sleep(2)

    def publish_args(self, folder: str, *args: str) -> list[str]:
        """Returns the arguments of `hushdex publish` for the first worker."""
        return ["publish", "--ingest", self.ingest_urls[0], "--dir", self.path(folder), *args]

    def provider_port(self, provider: str) -> int:
        if provider not in self._provider_ports:
            self._provider_ports[provider] = self.take_port()
        return self._provider_ports[provider]

    def publish_cids(
        self,
        context: str | None,
        cids: Sequence[str] = (),
        provider: str = "provider",
        timeout: int = 20,
        flags: Sequence[str] = (),
        addr: str | None = "/dns4/example.org/tcp/4001",
        fixed_port: bool = True,
        check: bool = True,
    ) -> bool:
        """Runs `hushdex publish` in the provider's folder, and returns whether the change was acknowledged in time."""
        args = ["--listen", "127.0.0.1:%d" % self.provider_port(provider)] if fixed_port else []
        args += ["--timeout", "%ds" % timeout, *flags]
        args += ["--context", context] if context else []
        args += ["--addr", addr] if addr and "--remove" not in flags else []
        args += ["--file", "-"] if cids else []
        r = self.run(*self.publish_args(provider, *args), stdin="\n".join(cids), check=check, timeout=NO_LIMIT)
        self.last_publish = r.text
        return r.returncode == 0

    def close(self) -> None:
        for server in self.servers:
            server.stop()
        super().close()
