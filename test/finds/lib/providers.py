"""A provider with a named key, for scripts whose subject is the cluster and not the chain."""

import time
from collections.abc import Sequence
from typing import Any

from blocks import (
    BITSWAP,
    DAG_JSON,
    NO_ENTRIES,
    Cid,
    QuietHandler,
    QuietServer,
    advertisement,
    dagjson,
    http_addr,
    json_announce,
    link_to,
    signed_head,
    with_peer,
)
from keys import Key
from publishing import Publishing
from script import SetupFailed, fetch, until, wait


class Publisher:
    """Serves one chain over HTTP. Blocks named in `missing` get 404, and with `down` set everything gets 503."""

    def __init__(self, cluster: Publishing, name: str) -> None:
        self.cluster, self.key, self.port = cluster, Key(name), cluster.take_port()
        self.id, self.blocks, self.missing, self.head, self.entries = self.key.id, {}, set(), None, {}
        self.down, self.empty, self.delay, self.served_head = False, False, 0, None
        owner = self

        class Handler(QuietHandler):
            wbufsize = 1 << 16

            def do_GET(self) -> None:
                time.sleep(owner.delay)
                self.reply(*owner.answer(self.path.split("?")[0]))

        self.server = QuietServer(self.port, Handler).start()

    def answer(self, path: str) -> tuple[int, bytes]:
        name = path.rsplit("/", 1)[1]
        if self.down:
            return 503, b""
        if path == "/ipni/v1/ad/head":
            head = self.served_head or self.head
            if self.empty or not head:
                return 204, b""
            return 200, signed_head(self.key, head)
        if name in self.blocks and name not in self.missing:
            return 200, self.blocks[name]
        return 404, b""

    def store(self, value: Any) -> Cid:
        block = dagjson(value)
        cid = link_to(block, DAG_JSON)
        self.blocks[str(cid)] = block
        return cid

    def add(
        self,
        context: str,
        multihashes: Sequence[bytes] = (),
        remove: bool = False,
        provider: Any = None,
        signer: Key | None = None,
        addr: str = "/dns4/example.org/tcp/4001",
    ) -> str:
        """Appends an advertisement, and returns its CID."""
        provider, signer, entries = (provider or self.key).id, signer or self.key, None
        for at in range(0, len(multihashes), 16384):
            chunk = {"Entries": list(multihashes[at : at + 16384])}
            if entries:
                chunk["Next"] = entries
            entries = self.store(chunk)
        entries, metadata = entries or NO_ENTRIES, b"" if remove else BITSWAP
        self.head = self.store(advertisement(signer, provider, self.head, entries, context.encode(), [addr], metadata, remove))
        self.entries[str(self.head)] = str(entries)
        return str(self.head)

    def multiaddr(self) -> str:
        return "/ip4/127.0.0.1/tcp/%d/http" % self.port

    def announce(self) -> tuple[int, str]:
        return fetch(self.cluster.running_worker().url + "/announce", *json_announce(Cid(self.head), with_peer(http_addr(self.port), self.key)))

    def publish(self, *args: Any, **options: Any) -> str:
        """Appends an advertisement, and waits for its acknowledgement."""
        ad = self.add(*args, **options)
        wait("an announce to be taken", lambda: self.announce()[0] == 204)
        self.cluster.await_state(ad, seconds=60)
        return ad

    def await_unordered(self, provider: Any) -> str:
        """Waits until the chain waits for the operator's word on its order. Returns what is wrong with that, or ""."""
        c, command = self.cluster, "`hushdex provider accept %s`" % self.id
        said = lambda: c.admin("provider", "status", self.id, check=False, quiet=True).stdout
        if not until(lambda: command in said(), 20, 0.2):
            return "the chain's status does not name the command: " + said()
        if command not in str([p.get("last_error") for p in c.status()["providers"] if p["id"] == provider.id]):
            return "the provider's status does not name the command"
        return "" if c.state(self.head) == "waiting" else "the chain's head is %s" % c.state(self.head)

    def take_for_older(self, *providers: Any) -> None:
        """Gives the operator's word that this waiting chain is older than the others. All providers that it has content of must be named."""
        ids = [p.id for p in providers]
        if self.cluster.admin("provider", "reset", "--forget", *ids, check=False).returncode == 0:
            raise SetupFailed("the rebuild ordered the chains without acceptance")
        self.cluster.admin("provider", "reset", "--forget", "--accept", *ids)
