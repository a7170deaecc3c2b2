"""Fixtures of the scripts on disks: a cluster whose folders exist before it starts, and content named in hex."""

import collections  # noqa: F401 (scripts take it from here)

from rig import *


def hex_hash(name: str, i: int) -> str:
    return mh(b"%s/%d" % (name.encode(), i)).hex()


def hex_hashes(name: str, n: int, first: int = 0, step: int = 1) -> list[str]:
    return [hex_hash(name, i) for i in range(first, n, step)]


def planned(cache: int = 64, catalog_flags: Sequence[str] = (), **counts: int) -> Cluster:
    c = Cluster().plan(member_flags=["--format", "compact", *catalog_flags], cache=cache, patience=60, **counts)
    for p in c.procs:
        os.makedirs(p.dir)
    return c


def publish_as(
    c: Cluster, provider: str, context: str | None = None, content: Sequence[str] | None = None, *flags: str, timeout: int = 60, check: bool = True
) -> bool:
    """Publishes for a provider that gives its address only the first time."""
    folder = "publisher-" + provider
    addr = None if "--addr" in flags or os.path.exists(c.path(folder)) else "/dns4/%s.example/tcp/4001" % provider
    return c.publish_cids(context, content or (), folder, timeout, flags, addr, fixed_port=False, check=check)
