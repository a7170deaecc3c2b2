#!/usr/bin/env python3
"""Shows that `publish --replace --car` takes an unfinished CARv2 for whole, and removes the content that it lacks.

Trigger: the file has its full length, but zeros from its second block on, as a download that reserves its space leaves it.
Promise (providers.md): a CAR file that was cut short is refused.
Cause: readPayload took the zeros for padding, and checked the DAG only in version 1.
CONTROL=1 leaves the file whole.
"""

import hashlib
import struct

from rig import *


def car(blocks: list[tuple[bytes, bytes]], kept: int) -> bytes:
    header = b"\xa2\x65roots\x81\xd8\x2a\x58\x25\x00" + blocks[0][0] + b"\x67version\x01"
    sections = [bytes([len(s)]) + s for s in [header, *(name + data for name, data in blocks)]]
    size = sum(map(len, sections))
    return b"\x0a\xa1\x67version\x02" + bytes(16) + struct.pack("<3Q", 51, size, 0) + b"".join(sections[: 1 + kept]).ljust(size, b"\0")


def test() -> tuple[bool, str]:
    c = Cluster().up()
    leaf = b"\x01\x55\x12\x20" + hashlib.sha256(b"leaf").digest()
    root = b"\x81\xd8\x2a\x58\x25\x00" + leaf
    blocks = [(b"\x01\x71\x12\x20" + hashlib.sha256(root).digest(), root), (leaf, b"leaf")]

    def publish(kept: int, *flags: str) -> subprocess.CompletedProcess[str]:
        with open(c.root + "/site.car", "wb") as f:
            f.write(car(blocks, kept))
        return c.run("publish", "--ingest", c.ingest_urls[0], "--dir", c.root + "/chain", "--context", "site", "--car", f.name, *flags, check=False)

    provider = publish(2, "--addr", "/dns4/a.example/tcp/1").stderr.split("Provider ")[1].split(",")[0]
    wait("the content", lambda: c.found([leaf[2:]], provider) == 1, 10, 0.05)
    run = publish(2 if CONTROL else 1, "--replace")
    found = c.found([leaf[2:]], provider)
    return found != 1, "the run exits with %d, and %d of 1 blocks after the root are listed" % (run.returncode, found)


main(test)
