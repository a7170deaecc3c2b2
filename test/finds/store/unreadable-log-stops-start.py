#!/usr/bin/env python3
"""Shows that a node or catalog member whose log has one unreadable block never starts again.

One byte of a write-ahead log is changed on the device while the process is stopped. On btrfs, as with a bad sector,
reading that block gives EIO. The process exits at every start, although its peers have all the data.
CONTROL=1 changes the same byte on ext4, where the read succeeds and the log's own checksum fails: the process mends itself.
ROLE=node or ROLE=catalog tries only one. Needs root and btrfs-progs.
"""

import glob
import mmap
from kit import *

private_namespaces()
VICTIMS = [n for n in ("node-1", "catalog-3") if n.startswith(os.environ.get("ROLE", ""))]


def test():
    c = planned()
    mkfs = ("mkfs.ext4", "-q") if CONTROL else ("mkfs.btrfs", "-q")
    images = {n: c.loop_disk(c[n], 300, mkfs) for n in VICTIMS}
    c.start().await_ready()
    stuck = []
    for n in VICTIMS:
        publish_as(c, "p", n, hex_hashes(n, 5000))
        c[n].kill()
        segment = max(glob.glob(c.path(n) + "/**/*.wal", recursive=True), key=os.path.getsize)
        with open(segment, "rb") as f:
            f.seek(os.path.getsize(segment) // 2 // 4096 * 4096)
            sample = f.read(256)
        sh("umount", c.path(n))
        with open(images[n], "r+b") as f, mmap.mmap(f.fileno(), 0) as m:
            at = m.find(sample)
            if at < 0:
                raise SetupFailed("the log's block is not in the image")
            while at >= 0:
                m[at + 100] ^= 1
                at = m.find(sample, at + 1)
        sh("mount", "-o", "loop", images[n], c.path(n))
        exits = 0
        for _ in range(3):
            c[n].start()
            until(lambda: c[n].ready() or not c[n].running(), 30)
            if c[n].running():
                break
            exits += 1
        say(n, "exited %d times," % exits, "ready" if c[n].ready() else "not ready:", c[n].read_log().splitlines()[-1][-200:])
        if not c[n].ready():
            stuck.append(n)
    return bool(stuck), "%s cannot start" % " and ".join(stuck) if stuck else "each process mended its log"


main(test)
