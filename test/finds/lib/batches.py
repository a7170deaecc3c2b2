"""Batches as docs/providers.md defines them, from a publisher that sometimes gets them wrong."""

import random
import urllib.parse
from typing import Any

from rig import *


class Refusals:
    """Stands in for a request's handler, to learn whether a server's hook would refuse a block."""

    def __init__(self, handler: Any) -> None:
        self.server = handler.server

    def answer(self, code: int, body: bytes = b"") -> bool:
        return True


def offer_batches(server: Server) -> None:
    single = server.hook

    def hook(name: str, handler: Any) -> bool | None:
        if name != "batch":
            return single(name, handler)

        def block(name: str) -> bytes:
            return b"" if name in server.missing or single(name, Refusals(handler)) else server.chain.blocks.get(name, b"")

        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(handler.path).query))
        blocks = [block(name) for name in query["entries"].split(",")] if "entries" in query else []
        ad = query.get("from")
        while ad and ad != query.get("until") and len(blocks) < min(int(query["limit"]), 1000):
            blocks.append(block(ad))
            ad = Chain.previous.get(ad)
        if random.random() < 0.05:
            random.shuffle(blocks)
        body = bytearray(b"".join(len(b).to_bytes(4, "big") + b for b in blocks))
        if body and random.random() < 0.05:
            body[random.randrange(len(body))] ^= 1
        return handler.answer(200, bytes(body))

    server.hook, server.headers = hook, {"Hushdex-Batch": "1"}
