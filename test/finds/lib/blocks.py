"""What every mock publisher needs: CIDs, the two codecs, signed advertisements and heads, and a quiet HTTP server."""

import base64
import hashlib
import http.server
import json
import socket
import threading
from collections.abc import Iterable, Sequence
from typing import Any

from keys import Key, lp, mh, varint


class Cid(bytes):
    """A CID in binary, which the codecs encode as a link."""

    def __str__(self) -> str:
        return "b" + base64.b32encode(self).decode().lower().rstrip("=")

    __repr__ = __str__


NO_ENTRIES = Cid(b"\x01\x55\x12\x10" + hashlib.sha256(b"").digest()[:16])
RAW, DAG_CBOR, DAG_JSON = 0x55, 0x71, 0x129
BITSWAP, HTTP = b"\x80\x12", b"\xa0\x12\x00"


def link_to(block: bytes, codec: int = DAG_CBOR) -> Cid:
    return Cid(b"\x01" + varint(codec) + mh(block))


def raw_cid(multihash: bytes, codec: int = RAW) -> str:
    return str(Cid(b"\x01" + varint(codec) + multihash))


def cids_of(multihashes: Iterable[bytes]) -> list[str]:
    return [raw_cid(multihash) for multihash in multihashes]


def cid_of(label: str) -> str:
    """Returns the CID of a raw block that holds the label."""
    return raw_cid(mh(label.encode()))


def cids(label: str, n: int, between: str = " ") -> list[str]:
    """Returns the CIDs of some made-up content, whose labels are numbered."""
    return [cid_of("%s%s%d" % (label, between, i)) for i in range(n)]


def hashes(label: str, n: int) -> list[bytes]:
    """Returns the multihashes of some made-up content."""
    return [mh(b"%s/%d" % (label.encode(), i)) for i in range(n)]


def b64(b: bytes) -> str:
    return base64.b64encode(b).decode()


def cbor_head(major: int, n: int) -> bytes:
    if n < 24:
        return bytes([major << 5 | n])
    size = next(s for s in (1, 2, 4, 8) if n < 1 << 8 * s)
    return bytes([major << 5 | 23 + size.bit_length()]) + n.to_bytes(size, "big")


def cbor(v: Any) -> bytes:
    if isinstance(v, Cid):
        return b"\xd8\x2a" + cbor(b"\0" + v)
    if isinstance(v, bytes):
        return cbor_head(2, len(v)) + v
    if v is None or isinstance(v, bool):
        return {None: b"\xf6", True: b"\xf5", False: b"\xf4"}[v]
    if isinstance(v, int):
        return cbor_head(0, v) if v >= 0 else cbor_head(1, -1 - v)
    if isinstance(v, str):
        b = v.encode("utf-8", "surrogateescape")
        return cbor_head(3, len(b)) + b
    if isinstance(v, list):
        return cbor_head(4, len(v)) + b"".join(map(cbor, v))
    return cbor_head(5, len(v)) + b"".join(cbor(k) + cbor(v[k]) for k in sorted(v, key=lambda k: (len(k), k)))


def dagjson(v: Any) -> bytes:
    def plain(v: Any) -> Any:
        if isinstance(v, Cid):
            return {"/": str(v)}
        if isinstance(v, bytes):
            return {"/": {"bytes": b64(v).rstrip("=")}}
        if isinstance(v, list):
            return [plain(x) for x in v]
        if isinstance(v, dict):
            return {k: plain(x) for k, x in v.items()}
        return v

    return json.dumps(plain(v), separators=(",", ":"), sort_keys=True).encode()


def advertisement(
    signer: Key,
    provider: str,
    previous: bytes | None,
    entries: bytes,
    context: bytes,
    addrs: Sequence[str],
    metadata: bytes,
    remove: bool,
    extended: Sequence[tuple[Key, Sequence[str], bytes]] | None = None,
    override: bool = False,
) -> dict[str, Any]:
    """Returns a signed advertisement's fields. Each extended provider is a key, its addresses and its metadata."""

    def joined(addrs: Sequence[str]) -> bytes:
        return "".join(addrs).encode("utf-8", "surrogateescape")

    start = (previous or b"") + entries + provider.encode()
    ad = {
        "Provider": provider,
        "Addresses": list(addrs),
        "Entries": Cid(entries),
        "ContextID": context,
        "Metadata": metadata,
        "IsRm": remove,
        "Signature": signer.envelope(b"/indexer/ingest/adSignature", mh(start + joined(addrs) + metadata + bytes([remove]))),
    }
    if previous:
        ad["PreviousID"] = Cid(previous)
    if extended is not None:
        ad["ExtendedProvider"] = {
            "Override": override,
            "Providers": [
                {
                    "ID": k.id,
                    "Addresses": list(a),
                    "Metadata": m,
                    "Signature": (signer if k.id == provider else k).envelope(
                        b"/indexer/ingest/extendedProviderSignature", mh(start + context + k.id.encode() + joined(a) + m + bytes([override]))
                    ),
                }
                for k, a, m in extended
            ],
        }
    return ad


def signed_head(key: Key, head: bytes) -> bytes:
    return dagjson({"head": Cid(head), "pubkey": key.proto, "sig": key.sign(bytes(head))})


def http_addr(port: int, host: str = "127.0.0.1") -> bytes:
    return b"\x04" + socket.inet_aton(host) + b"\x06" + port.to_bytes(2, "big") + varint(480)


def with_peer(addr: bytes, key: Key) -> bytes:
    return addr + varint(421) + lp(key.raw_id)


def json_announce(head: object, addr: bytes) -> tuple[bytes, str, dict[str, str]]:
    """Returns the body, method and headers of an announce."""
    return json.dumps({"Cid": {"/": str(head)}, "Addrs": [b64(addr)]}).encode(), "PUT", {"Content-Type": "application/json"}


class QuietHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_: object) -> None:
        pass

    def reply(self, status: int, body: bytes = b"", headers: dict[str, object] = {}) -> bool:
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)
        return True


class QuietServer(http.server.ThreadingHTTPServer):
    request_queue_size = 4096

    def __init__(self, port: int, handler: type[QuietHandler], host: str = "127.0.0.1") -> None:
        super().__init__((host, port), handler)

    def start(self) -> "QuietServer":
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()
        return self

    def handle_error(self, *_: object) -> None:
        pass
