#!/usr/bin/env python3
"""Shows that `content deny --file a.deny --file b.deny` denies a CID whose last rule, in b.deny, starts with ! (O14).

It even prints that the CID is left as it is. By the denylist specification, later files override earlier ones.
CONTROL=1 joins the two files first.
"""

from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, (bad, ours) = start_index(w), cids("x", 2, "-")
    run_publish(index, "chain", "--context", "site", "--addr", ADDR, bad, ours)
    upstream, local = ["/ipfs/" + bad, "/ipfs/" + ours], ["!/ipfs/" + ours]
    files = (
        ["--file", w.write("all.deny", upstream + local)]
        if CONTROL
        else ["--file", w.write("10-upstream.deny", upstream), "--file", w.write("20-local.deny", local)]
    )
    r = index.admin("content", "deny", *files, check=False)
    print(r.stderr.splitlines()[0].replace(w.root, "."), r.stdout, sep="\n", end="")
    require(r.returncode == 0 and answers(index, [bad])[0].get("reason") == "denied", "the denial failed")
    denied = answers(index, [ours])[0].get("reason") == "denied"
    return denied, "the excepted CID is " + ("denied" if denied else "still found")


main(scenario)
