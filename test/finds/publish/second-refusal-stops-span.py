#!/usr/bin/env python3
"""A provider that is past its quota cannot free its chain by removing the context, if it has made room and tried again in between (I10, C11).

All with `hushdex publish`: "big" passes the quota; "old" is removed to make room; "big" is tried again; "big" is removed. Every block is served,
and the whole gap is 50 kB. The chain waits until the operator acts, and "old" stays listed. CONTROL=1 leaves out the second try."""

from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, old, reach = start_index(w), cids("old", 100, "-"), ["--listen", "127.0.0.1:%d" % (PORT + 30)]
    first = run_publish(index, "p", "--context", "old", "--addr", ADDR, *old, *reach)
    require(index.admin("provider", "quota", provider_of(first), "--hashes", "1000", check=False).returncode == 0, "the quota")
    big = ["--context", "big", "--file", w.write("big", cids("big", 1500, "-"))]
    for args in [big, ["--context", "old", "--remove"]] + [big] * (not CONTROL):
        require(run_publish(index, "p", *args, *reach, "--timeout", "4s", check=False).returncode == 2, "a run past the quota succeeded")
    r = run_publish(index, "p", "--context", "big", "--remove", *reach, "--timeout", "70s", check=False)
    print(r.stderr[-900:])
    listed = 100 - count_absent(index, old)
    return bool(r.returncode or listed), "the removal of big exits %d, and %d of 100 removed hashes are listed" % (r.returncode, listed)


main(scenario)
