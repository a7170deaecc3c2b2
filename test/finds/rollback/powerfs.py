#!/usr/bin/env python3
"""A FUSE file system in memory that keeps only what was synced, and a random part of the rest. Usage: powerfs.py MOUNTPOINT SEED

After SIGUSR1, a sync soon afterwards is the power cut: "cut" is printed, and nothing is answered until SIGUSR2. When the file
system has been unmounted it mounts itself again, with what the cut left. Of each file's unsynced writes a random part is kept,
in pieces, with zeros or noise in the gaps and any size between the old and the new. Of each folder's unsynced changes of names,
any subset is kept (none, with LOSE_NAMES=1).
LOSSY=1 also forgets synced writes now and then, to show that a checker notices.
"""

import ctypes
import errno
import os
import random
import signal
import stat
import struct
import sys
import time

mountpoint, rng = sys.argv[1], random.Random(int(sys.argv[2]))
flags, nodes = {"armed": False, "released": False}, {}
signal.signal(signal.SIGUSR1, lambda *_: flags.update(armed=True))
signal.signal(signal.SIGUSR2, lambda *_: flags.update(released=True))
serial = iter(range(1, 1 << 60))


class Node:
    def __init__(self, folder):
        self.id, self.folder, self.unsynced = next(serial), folder, []
        self.live, self.kept = ({}, {}) if folder else (bytearray(), bytearray())
        nodes[self.id] = self

    def change(self, op):
        apply(self.live, op)
        self.unsynced.append(op)

    def sync(self):
        if os.environ.get("LOSSY") == "1" and not self.folder:
            return
        for op in self.unsynced:
            apply(self.kept, op)
        self.unsynced = []

    def attr(self):
        size = 0 if self.folder else len(self.live)
        return struct.pack("<6Q10I", self.id, size, size // 512, 0, 0, 0, 0, 0, 0, (stat.S_IFDIR if self.folder else stat.S_IFREG) | 0o700, 1, 0, 0, 0, 4096, 0)

    def entry(self):
        return struct.pack("<4Q2I", self.id, 0, 0, 0, 0, 0) + self.attr()


def apply(to, op):
    """op is {name: node or None} for a folder, and (offset, bytes) or (size, None) for a file."""
    if isinstance(op, dict):
        for name, node in op.items():
            to.pop(name, None) if node is None else to.update({name: node})
        return
    at, data = op
    to.extend(bytes(max(0, at - len(to))))
    if data is None:
        del to[at:]
    else:
        to[at : at + len(data)] = data


def after_cut(node):
    """Returns a copy of what the cut leaves of node."""
    share, grain = rng.choice([0, 0.1, 0.5, 0.9, 0.99, 1]), rng.choice([64, 512, 4096, 65536])
    if node.folder and os.environ.get("LOSE_NAMES") == "1":
        share = 0
    kept = node.kept.copy()
    for op in node.unsynced:
        if node.folder or op[1] is None:
            if rng.random() < share:
                apply(kept, op)
            continue
        at, data = op
        if rng.random() < 0.3 and at + len(data) > len(kept) >= at:
            kept.extend(rng.randbytes(at + len(data) - len(kept)))
        for i in range(0, len(data), grain):
            if rng.random() < share:
                apply(kept, (at + i, data[i : i + grain]))
    if node.folder:
        return {name: after_cut(child) for name, child in kept.items()}
    if len(node.live) > len(node.kept) and rng.random() < 0.6:
        apply(kept, (rng.choice([len(node.live), rng.randint(len(node.kept), len(node.live))]), None))
    return kept


def build(content):
    node = Node(isinstance(content, dict))
    node.live = {name: build(child) for name, child in content.items()} if node.folder else content
    node.kept = node.live.copy()
    return node


def answer(op, node, m):
    names = lambda at: m[at:].split(b"\0")
    if op == 26:  # init
        return struct.pack("<4I2H2I2H", 7, 28, 0, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256, 0) + bytes(32)
    if op == 1:  # lookup
        return node.live[names(0)[0]].entry()
    if op in (3, 4):  # getattr, setattr
        if op == 4 and struct.unpack_from("<I", m)[0] & 8:
            node.change((struct.unpack_from("<Q", m, 16)[0], None))
        return struct.pack("<Q2I", 0, 0, 0) + node.attr()
    if op in (9, 35):  # mkdir, create
        child = Node(op == 9)
        node.change({names(8 if op == 9 else 16)[0]: child})
        return child.entry() + (bytes(16) if op == 35 else b"")
    if op in (10, 11):  # unlink, rmdir
        if op == 11 and node.live[names(0)[0]].live:
            return errno.ENOTEMPTY
        node.change({names(0)[0]: None})
    elif op == 12:  # rename
        target, (old, new) = nodes[struct.unpack_from("<Q", m)[0]], names(8)[:2]
        child = node.live[old]
        if target is node:
            node.change({old: None, new: child})
        else:
            target.change({new: child}), node.change({old: None})
    elif op in (14, 27):  # open, opendir
        handle = next(serial)
        if op == 27:
            listings[handle] = list(node.live.items())
        return struct.pack("<Q2I", handle, 0, 0)
    elif op == 15:  # read
        _, at, n = struct.unpack_from("<QQI", m)
        return bytes(node.live[at : at + n])
    elif op == 16:  # write
        _, at, n = struct.unpack_from("<QQI", m)
        node.change((at, m[40 : 40 + n]))
        return struct.pack("<2I", n, 0)
    elif op == 17:  # statfs
        return struct.pack("<5Q4I", 1 << 22, 1 << 21, 1 << 21, 1 << 20, 1 << 19, 4096, 255, 4096, 0) + bytes(24)
    elif op in (20, 30):  # fsync, fsyncdir
        node.sync()
    elif op == 28:  # readdir
        (handle, at, n), out = struct.unpack_from("<QQI", m), b""
        for i, (name, child) in enumerate(listings[handle][at:], at + 1):
            item = struct.pack("<2Q2I", child.id, i, len(name), 4 if child.folder else 8) + name + bytes(-len(name) % 8)
            if len(out) + len(item) > n:
                break
            out += item
        return out
    elif op == 43:  # fallocate
        _, at, n, mode = struct.unpack_from("<3QI", m)
        if mode == 0 and at + n > len(node.live):
            node.change((at + n, None))
    elif op not in (18, 25, 29, 38):
        return errno.ENOSYS
    return b""


left = {}
while True:
    nodes.clear()
    serial, listings = iter(range(1, 1 << 60)), {}
    root, left = build(left), None
    flags.update(armed=False, released=False)
    odds = rng.choice([0.5, 0.05, 0.02])
    dev = os.open("/dev/fuse", os.O_RDWR)
    if ctypes.CDLL(None).mount(b"powerfs", mountpoint.encode(), b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other" % dev):
        sys.exit("cannot mount")
    print("mounted", flush=True)
    while True:
        try:
            m = os.read(dev, (1 << 20) + 4096)
        except OSError:
            break
        _, op, unique, number = struct.unpack_from("<IIQQ", m)
        if op in (2, 36, 42):  # these take no reply
            continue
        if op in (20, 30) and flags["armed"] and left is None and nodes[number].unsynced and rng.random() < odds * (1 + 4 * (op == 30)):
            left = after_cut(root)
            print("cut with %d files and folders unsynced" % sum(bool(n.unsynced) for n in nodes.values()), flush=True)
            while not flags["released"]:
                time.sleep(0.02)
        try:
            out = answer(op, nodes.get(number), m[40:])
        except KeyError:
            out = errno.ENOENT
        try:
            os.write(dev, struct.pack("<IiQ", 16, -out, unique) if isinstance(out, int) else struct.pack("<IiQ", 16 + len(out), 0, unique) + out)
        except OSError:
            pass
    os.close(dev)
    if left is None:
        break
