#!/usr/bin/env python3
"""Shows that a CARv1 which lacks linked blocks needs no --partial once zeros follow it (I23).

The file ends between two blocks, as after an export that met a missing block, and is then padded for Filecoin.
`publish --replace` exits 0 and withdraws the blocks that it lacks. CONTROL=1 leaves out the padding.
"""

import hx


def scenario(w):
    index = w.up()
    leaves = [(hx.cid_bytes(b"leaf %d" % i), b"leaf %d" % i) for i in range(100)]
    node = hx.cbor([hx.Cid(c) for c, _ in leaves])
    root, names = hx.cid_bytes(node, 0x71), [hx.cid_text(c) for c, _ in leaves]
    index.must_publish("chain", "--context", "site", "--addr", hx.ADDR, "--car", w.write("whole.car", hx.car([root], [(root, node)] + leaves)))
    cut = hx.car([root], [(root, node)] + leaves[:10])
    r = index.publish("chain", "--context", "site", "--replace", "--car", w.write("cut.car", cut if hx.CONTROL else cut.ljust(8128, b"\0")))
    lost = index.absent(names)
    return lost > 0, "publish exits %d, and %d of 100 linked blocks are absent" % (r.returncode, lost)


hx.main(scenario)
