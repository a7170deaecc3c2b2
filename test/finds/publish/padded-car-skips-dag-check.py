#!/usr/bin/env python3
"""Shows that a CARv1 which lacks linked blocks needs no --partial once zeros follow it (I23).

The file ends between two blocks, as after an export that met a missing block, and is then padded for Filecoin.
`publish --replace` exits 0 and withdraws the blocks that it lacks. CONTROL=1 leaves out the padding.
"""

from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index = start_index(w)
    leaves = [(link_to(b"leaf %d" % i, RAW), b"leaf %d" % i) for i in range(100)]
    node = cbor([Cid(c) for c, _ in leaves])
    root, names = link_to(node, 0x71), [str(Cid(c)) for c, _ in leaves]
    run_publish(index, "chain", "--context", "site", "--addr", ADDR, "--car", w.write("whole.car", car([root], [(root, node)] + leaves)))
    cut = car([root], [(root, node)] + leaves[:10])
    r = run_publish(index, "chain", "--context", "site", "--replace", "--car", w.write("cut.car", cut if CONTROL else cut.ljust(8128, b"\0")), check=False)
    lost = count_absent(index, names)
    return lost > 0, "publish exits %d, and %d of 100 linked blocks are absent" % (r.returncode, lost)


main(scenario)
