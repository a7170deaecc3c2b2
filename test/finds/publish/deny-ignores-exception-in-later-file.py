#!/usr/bin/env python3
"""Shows that `content deny --file a.deny --file b.deny` denies a CID whose last rule, in b.deny, starts with ! (O14).

It even prints that the CID is left as it is. By the denylist specification, later files override earlier ones.
CONTROL=1 joins the two files first.
"""

import hx


def scenario(w):
    index, (bad, ours) = w.up(), hx.cids("x", 2)
    index.must_publish("chain", "--context", "site", "--addr", hx.ADDR, bad, ours)
    upstream, local = ["/ipfs/" + bad, "/ipfs/" + ours], ["!/ipfs/" + ours]
    files = (
        ["--file", w.write("all.deny", upstream + local)]
        if hx.CONTROL
        else ["--file", w.write("10-upstream.deny", upstream), "--file", w.write("20-local.deny", local)]
    )
    r = index.admin("content", "deny", *files)
    print(r.stderr.splitlines()[0].replace(w.tmp, "."), r.stdout, sep="\n", end="")
    hx.need(r.returncode == 0 and index.find([bad])[0].get("reason") == "denied", "the denial failed")
    denied = index.find([ours])[0].get("reason") == "denied"
    return denied, "the excepted CID is " + ("denied" if denied else "still found")


hx.main(scenario)
