"""Fixtures of the scripts on guards: a closed cluster, requests from any loopback address, and a publisher of any bytes."""

import struct  # noqa: F401 (scripts take it from here)

from rig import *


def call(
    port: int,
    method: str,
    path: str,
    body: bytes | None = None,
    headers: dict[str, str] | None = None,
    source: str = "127.0.0.1",
    timeout: float = 10,
    host: str = "127.0.0.1",
) -> tuple[int, bytes]:
    """Returns (status, body). The status is 0 if there was no answer."""
    c = http.client.HTTPConnection(host, port, timeout=timeout, source_address=(source, 0))
    try:
        c.request(method, path, body, headers or {})
        r = c.getresponse()
        return r.status, r.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e).encode()
    finally:
        c.close()


def start_closed(
    c: Cluster, workers: int = 1, flags: Sequence[str] = ("--allow-private",), wrap: Sequence[str] = (), node_wrap: Sequence[str] = (), cache: int = 32
) -> None:
    """Starts a cluster that takes only allowed providers. Its names count from 0. wrap is a command that runs each worker."""
    c.plan(nodes=0, members=0, workers=0, cache=cache, patience=60)
    c.members = [c.add("catalog", ["--nodes", "3", "--format", "compact"], "catalog-%d" % i) for i in range(3)]
    c.start()
    c.nodes = [c.add("node", ["--zone", "abc"[i]], "node-%d" % i).start(wrap=node_wrap) for i in range(3)]
    c.workers = [c.add("ingest", flags, "worker-%d" % i).start(wrap=wrap) for i in range(workers)]
    c.await_ready()


def allow(c: Cluster, *keys: Key) -> None:
    c.admin("provider", "allow", *(key.id for key in keys))


def watch_memory(p: Process, cap_mib: int) -> dict[str, int]:
    """Kills a process whose resident memory passes a cap, as a container's limit would."""
    seen, process = {"peak": 0, "killed": False}, p.child

    def watch() -> None:
        while process.poll() is None:
            seen["peak"] = max(seen["peak"], p.mib())
            if seen["peak"] > cap_mib:
                seen["killed"] = True
                process.kill()
                return
            time.sleep(0.02)

    threading.Thread(target=watch, daemon=True).start()
    return seen


def announce_body(key: Key, head: Cid, addrs: Sequence[bytes]) -> bytes:
    return cbor([head, [with_peer(a, key) for a in addrs], b""])


class RawPublisher:
    """Serves one signed chain. hook(handler, name) may answer a request itself, and then returns True."""

    def __init__(self, port: int, key: Key | None = None, host: str = "127.0.0.1") -> None:
        self.key, self.port, self.host = key or Key(), port, host
        self.blocks, self.head, self.hook, self.asked = {}, None, None, []
        outer = self

        class Handler(QuietHandler):
            disable_nagle_algorithm = True

            def do_GET(self) -> None:
                name = self.path.split("?")[0].rsplit("/", 1)[-1]
                outer.asked.append(self.path)
                if not (outer.hook and outer.hook(self, name)):
                    body = outer.blocks.get(name)
                    self.reply(404) if body is None else self.reply(200, body)

        self.server = QuietServer(port, Handler, host).start()

    def put(self, block: bytes, codec: int = DAG_CBOR) -> Cid:
        link = link_to(block, codec)
        self.blocks[str(link)] = block
        return link

    def set_head(self, link: Cid) -> None:
        self.head = link
        self.blocks["head"] = signed_head(self.key, link)

    def fields(
        self, entries: bytes, context: bytes, addrs: Sequence[str] = ("/dns4/provider.example/tcp/4001",), metadata: bytes = BITSWAP, remove: bool = False
    ) -> dict[str, Any]:
        return advertisement(self.key, self.key.id, self.head, entries, context, addrs, metadata, remove)

    def advertise(self, entries: Cid | list[bytes], context: bytes | None = None, **more: Any) -> Cid:
        """entries is a link, or a list of multihashes."""
        if isinstance(entries, list):
            entries = self.put(cbor({"Entries": entries}))
        self.set_head(self.put(cbor(self.fields(entries, context or os.urandom(8), **more))))
        return self.head

    def announce(self, port: int, addrs: Sequence[bytes] | None = None, **more: Any) -> tuple[int, bytes]:
        return call(port, "PUT", "/announce", announce_body(self.key, self.head, addrs or [http_addr(self.port, self.host)]), **more)


def ad_status(port: int, ad: Cid, **more: Any) -> dict[str, Any]:
    code, body = call(port, "GET", "/sync/status/ad/" + str(ad), **more)
    return json.loads(body) if code == 200 else {"State": "HTTP %d" % code, "Indexed": False}


def acknowledged(port: int, ad: Cid, seconds: float, **more: Any) -> bool:
    return until(lambda: ad_status(port, ad, **more)["Indexed"], seconds, 0.05)
