#!/usr/bin/env python3
"""If a group's disks are full by a quota, `group replace` is refused, so the group stays full.

Trigger: three nodes have disks that say EDQUOT when full, and fill. Status says to free space or replace the node.

Promise (C28): `group add` or `group replace` relieves a full group.

Cause: Disk.Describe (node/replica/disk/status.go) reports NoRoom only for ENOSPC, and WritesFail for EDQUOT. So Table.Copies counts no node.

CONTROL=1 has the same disks say ENOSPC. Needs root and /dev/fuse.
"""

import errno
import struct
from typing import Any

from kit import *

SIZE, FULL = 256 << 20, errno.ENOSPC if CONTROL else errno.EDQUOT


def serve_disk() -> None:
    """Runs rollback/powerfs.py, with a limit on its size."""
    with open(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "rollback", "powerfs.py")) as f:
        definitions, loop = f.read().split("\nleft = {}\n")
    fs = {"left": {}}
    exec(definitions, fs)
    plain = fs["answer"]

    def used(node: Any) -> int:
        return sum(map(used, node.live.values())) if node.folder else max(len(node.live), getattr(node, "allocated", 0))

    def answer(op: int, node: Any, m: bytes) -> bytes | int:
        if op == 17:  # statfs
            free = (SIZE - used(fs["root"])) >> 12
            return struct.pack("<5Q4I", SIZE >> 12, free, free, 1 << 20, 1 << 19, 4096, 255, 4096, 0) + bytes(24)
        if op in (16, 43):  # write, fallocate
            end = sum(struct.unpack_from("<QQI" if op == 16 else "<3Q", m)[1:])
            if used(fs["root"]) + end - used(node) > SIZE:
                return FULL
            if op == 43:
                node.allocated = max(end, used(node))
                return b""
        return plain(op, node, m)

    fs["answer"] = answer
    exec(loop, fs)


def test() -> tuple[bool, str]:
    c = planned(nodes=6)
    for member in c.members:
        member.flags[member.flags.index("--nodes") + 1] = "3"
    group, spares = c.named("node")[:3], c.nodes[3:]
    for n in group:
        c.children.append(subprocess.Popen([sys.executable, "-B", __file__, c.path(n), "1"], stdout=subprocess.PIPE))
        c.mounts.append(c.path(n))
        c.children[-1].stdout.readline()
    first = [p for p in c.procs if p not in spares]
    c.start(first).await_ready(first)
    c.start(spares)
    publish_as(c, "p", "first", hex_hashes("first", 1000))
    # Other files grow by steps, so that the nodes make their reserves, and then take all that is left.
    for i, free in enumerate((100 << 20, 0)):
        for n in group:
            sh("fallocate", "-l", str(shutil.disk_usage(c.path(n)).free - free), c.path(n) + "/other-data-%d" % i)
        time.sleep(6)
    if publish_as(c, "p", "second", hex_hashes("second", 50000), timeout=8, check=False):
        raise SetupFailed("the disks did not fill")

    def problems() -> list[str]:
        return [line.replace(c.root, "")[:250] for line in c.admin("status", check=False).text.splitlines() if line.startswith("Problem")]

    say(*problems())
    code, said = c.admin("group", "replace", group[0], check=False).outcome
    if code:
        return True, "status says to replace the node, and `group replace` says: " + said
    time.sleep(10)
    # It is refused until the first has taken effect.
    say("the second order is accepted:", until(lambda: c.admin("group", "replace", group[1], check=False).returncode == 0, 20, 1))
    acknowledged = publish_as(c, "q", "later", hex_hashes("later", 100), timeout=40, check=False)
    denied = c.admin("content", "deny", hex_hash("first", 0), "--wait", "10s", check=False).returncode == 0
    say(*problems())
    got = dict(c.reasons(hex_hashes("first", 101, 1), via=[c[name] for name in group], flags=["--timeout", "3s"]))
    return not (acknowledged and denied), "a minute after the order, an addition is acknowledged: %s; a takedown succeeds: %s; lookups of old content: %s" % (
        acknowledged,
        denied,
        got,
    )


if len(sys.argv) > 1:
    serve_disk()
else:
    private_namespaces()
    main(test)
