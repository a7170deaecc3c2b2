#!/usr/bin/env python3
"""A provider that is past its quota cannot free its chain by removing the context, if it has made room and tried again in between (I10, C11).

All with `hushdex publish`: "big" passes the quota; "old" is removed to make room; "big" is tried again; "big" is removed. Every block is served,
and the whole gap is 50 kB. The chain waits until the operator acts, and "old" stays listed. CONTROL=1 leaves out the second try."""

import hx


def scenario(w):
    index, old, reach = w.up(), hx.cids("old", 100), ["--listen", "127.0.0.1:%d" % (hx.PORT + 30)]
    first = index.must_publish("p", "--context", "old", "--addr", hx.ADDR, *old, *reach)
    hx.need(index.admin("provider", "quota", hx.provider_of(first), "--hashes", "1000").returncode == 0, "the quota")
    big = ["--context", "big", "--file", w.write("big", hx.cids("big", 1500))]
    for args in [big, ["--context", "old", "--remove"]] + [big] * (not hx.CONTROL):
        hx.need(index.publish("p", *args, *reach, "--timeout", "4s").returncode == 2, "a run past the quota succeeded")
    r = index.publish("p", "--context", "big", "--remove", *reach, "--timeout", "70s")
    print(r.stderr[-900:])
    listed = 100 - index.absent(old)
    return bool(r.returncode or listed), "the removal of big exits %d, and %d of 100 removed hashes are listed" % (r.returncode, listed)


hx.main(scenario)
