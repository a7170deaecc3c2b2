"""A mock IPNI publisher: its chain, and the server that serves it."""

from collections.abc import Callable, Sequence
from typing import Any

from blocks import (
    BITSWAP,
    DAG_CBOR,
    DAG_JSON,
    NO_ENTRIES,
    Cid,
    QuietHandler,
    QuietServer,
    advertisement,
    cbor,
    dagjson,
    http_addr,
    link_to,
    signed_head,
    with_peer,
)
from keys import Key


class Chain:
    """One publisher's blocks and head."""

    # The advertisement before each that any chain has made, by the CIDs' text.
    previous: dict[str, str | None] = {}

    def __init__(self, key: Key | None = None) -> None:
        self.key, self.blocks, self.head, self.entries_of = key or Key(), {}, None, {}
        self.id, self.as_json = self.key.id, False

    def put(self, value: Any) -> Cid:
        data = dagjson(value) if self.as_json else cbor(value)
        c = link_to(data, DAG_JSON if self.as_json else DAG_CBOR)
        self.blocks[str(c)] = data
        return c

    def chunks(self, hs: Sequence[bytes], size: int = 16384) -> Cid:
        link = None
        for i in reversed(range(0, max(len(hs), 1), size)):
            link = self.put({"Entries": hs[i : i + size], **({"Next": link} if link else {})})
        return link

    def ad(
        self,
        context: bytes = b"",
        entries: Sequence[bytes] | Cid | None = None,
        remove: bool = False,
        metadata: bytes | None = None,
        addrs: Sequence[str] = ("/dns4/a.example/tcp/1",),
        provider: str | None = None,
        signer: Key | None = None,
        extended: Sequence[tuple[Key, Sequence[str], bytes]] | None = None,
        override: bool = False,
    ) -> Cid:
        """Adds an advertisement. entries: hashes or a link. extended: a list of (key, addrs, metadata)."""
        provider, signer = provider or self.id, signer or self.key
        link = NO_ENTRIES if entries is None else entries if isinstance(entries, Cid) else self.chunks(entries)
        if metadata is None:
            metadata = b"" if entries is None else BITSWAP
        c = self.put(advertisement(signer, provider, self.head, link, context, addrs, metadata, remove, extended, override))
        Chain.previous[str(c)] = self.head and str(self.head)
        self.entries_of[c], self.head = link, c
        return c

    def signed_head(self, head: Cid | None = None) -> bytes | None:
        head = head or self.head
        return head and signed_head(self.key, head)


class Server:
    """Serves a chain on loopback. hook(name, handler) may answer in its place, and then returns True."""

    def __init__(self, chain: Chain, port: int) -> None:
        self.chain, self.port, self.missing, self.frozen_head, self.httpd, self.requests = chain, port, set(), None, None, 0
        self.hook: Callable[[str, Any], object] | None = None
        self.headers: dict[str, str] = {}
        self.start()

    def start(self) -> None:
        outer = self

        class Handler(QuietHandler):
            disable_nagle_algorithm, wbufsize = True, -1

            def answer(self, code: int, body: bytes = b"") -> bool:
                return self.reply(code, body, outer.headers)

            def do_GET(self) -> object:
                if outer.httpd is not self.server:
                    self.close_connection = True
                    return
                outer.requests += 1
                path = self.path.split("?")[0]
                if not path.startswith("/ipni/v1/ad/"):
                    return self.answer(404)
                name = path.rsplit("/", 1)[1]
                if outer.hook and outer.hook(name, self):
                    return
                if name == "head":
                    body = outer.frozen_head or outer.chain.signed_head()
                    return self.answer(200, body) if body else self.answer(204)
                body = None if name in outer.missing else outer.chain.blocks.get(name)
                self.answer(404) if body is None else self.answer(200, body)

        self.httpd = QuietServer(self.port, Handler)
        self.httpd.start()

    def stop(self) -> None:
        httpd, self.httpd = self.httpd, None
        if httpd:
            httpd.shutdown()
            httpd.server_close()

    def multiaddr(self) -> bytes:
        return with_peer(http_addr(self.port), self.chain.key)
