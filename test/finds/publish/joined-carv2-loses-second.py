#!/usr/bin/env python3
"""Shows that of two CARv2 files in one stream, as from `--car <(cat *.car)`, only the first is published, with exit 0 (I23, I22).

Two CARv1 in one stream are refused. CONTROL=1 gives the two files with --car each.
"""

import struct
from kit import *


def car_v2(data):
    payload = car([link_to(data, RAW)], [(link_to(data, RAW), data)])
    return b"\x0a" + cbor({"version": 2}) + bytes(16) + struct.pack("<QQQ", 51, len(payload), 0) + payload


def scenario():
    w = Workspace(patience=PATIENCE)
    index, a, b = start_index(w), car_v2(b"first"), car_v2(b"second")
    cars = ["--car", w.write("a.car", a), "--car", w.write("b.car", b)] if CONTROL else ["--car", w.write("both.car", a + b)]
    r = run_publish(index, "chain", "--context", "site", "--addr", ADDR, *cars, check=False)
    lost = count_absent(index, [cid_of("first"), cid_of("second")])
    return r.returncode == 0 and lost > 0, "publish exits %d, and %d of 2 blocks are absent" % (r.returncode, lost)


main(scenario)
