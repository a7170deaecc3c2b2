#!/usr/bin/env python3
"""Shows that of two CARv2 files in one stream, as from `--car <(cat *.car)`, only the first is published, with exit 0 (I23, I22).

Two CARv1 in one stream are refused. CONTROL=1 gives the two files with --car each.
"""

import struct
import hx


def car_v2(data):
    payload = hx.car([hx.cid_bytes(data)], [(hx.cid_bytes(data), data)])
    return b"\x0a" + hx.cbor({"version": 2}) + bytes(16) + struct.pack("<QQQ", 51, len(payload), 0) + payload


def scenario(w):
    index, a, b = w.up(), car_v2(b"first"), car_v2(b"second")
    cars = ["--car", w.write("a.car", a), "--car", w.write("b.car", b)] if hx.CONTROL else ["--car", w.write("both.car", a + b)]
    r = index.publish("chain", "--context", "site", "--addr", hx.ADDR, *cars)
    lost = index.absent([hx.cid("first"), hx.cid("second")])
    return r.returncode == 0 and lost > 0, "publish exits %d, and %d of 2 blocks are absent" % (r.returncode, lost)


hx.main(scenario)
