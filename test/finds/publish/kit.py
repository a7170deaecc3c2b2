"""Fixtures of the scripts on `hushdex publish`: its runs, each on a new port, and CARs."""

import itertools

from rig import *

ADDR = "/dns4/example.org/tcp/4001"
PATIENCE = 150
_RUNS = itertools.count()


def require(ok: object, why: str) -> None:
    if not ok:
        raise SetupFailed(why)


def car(roots: Sequence[bytes], blocks: Sequence[tuple[bytes, bytes]]) -> bytes:
    """A CARv1 of (binary CID, data) pairs."""
    header = cbor({"roots": [Cid(r) for r in roots], "version": 1})
    return varint(len(header)) + header + b"".join(varint(len(c) + len(d)) + c + d for c, d in blocks)


def http_call(url: str, method: str = "GET", body: bytes | None = None, headers: dict[str, str] = {}) -> tuple[int, bytes]:
    status, answer = request(url, body, method, headers, timeout=20)
    if not status:
        raise OSError(answer.decode())
    return status, answer


def serve_gets(port: int, handle: Callable[[QuietHandler], object]) -> QuietServer:
    class Handler(QuietHandler):
        wbufsize = -1

        def do_GET(self) -> None:
            try:
                handle(self)
            except OSError:
                self.close_connection = True

    return QuietServer(port, Handler).start()


def start_index(w: Workspace, name: str = "index", port: int = PORT, flags: Sequence[str] = ()) -> Cluster:
    return Cluster(w.root).up(*flags, name=name, port=port, patience=PATIENCE, seconds=90)


def publish_argv(c: Cluster, folder: str, *args: str) -> list[str]:
    listen = [] if "--listen" in args else ["--listen", "127.0.0.1:%d" % (PORT + 100 + next(_RUNS) % 100)]
    return c.publish_args(folder, *listen, *args)


def run_publish(c: Cluster, folder: str, *args: str, **options: Any) -> Result:
    return c.run(*publish_argv(c, folder, *args), **options)


def provider_of(result: Result) -> str:
    return result.stderr.split("Provider ")[1].split(",")[0]


def answers(c: Cluster, names: Sequence[str]) -> list[dict[str, Any]]:
    """Returns the line of `hushdex find --all` for each name. The set-up fails if one has none."""
    lines = c.find(names, c.nodes, ["--all"])
    require(len(lines) == len(names) and all(line.get("reason") != "no answer" for line in lines), "find failed: " + c.last_find)
    return lines


def count_absent(c: Cluster, names: Sequence[str]) -> int:
    """Returns how many get the answer that nobody has them."""
    return sum(line.get("records") == [] for line in answers(c, names))


def first_worker_json(c: Cluster, path: str) -> Any:
    """Unlike Cluster.worker_json, it raises an error if the first worker does not answer."""
    status, body = http_call(c.ingest_urls[0] + path)
    return json.loads(body) if status == 200 else {}
