#!/usr/bin/env python3
"""Shows that `publish --replace` never finishes if the old content's block is damaged, although it does if the block is missing (I22, I24).

A block of entries is left empty, as by a restore of the folder that was cut short, and the index needs it.
  unread  the index never read it: the run that added it had a wrong --url
  reset   the operator resets the provider, which stays out of answers
The replacement's first stage waits behind the block, and the removal that would free the chain is never appended. Later runs wait too.
CONTROL=1 deletes the block instead. CASES picks some.
"""

import glob
import os
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, shown = start_index(w), []
    for case in os.environ.get("CASES", "unread,reset").split(","):
        new, other = cids(case + "new", 100, "-"), cids(case + "other", 1, "-")
        reach = ["--listen", "127.0.0.1:%d" % (PORT + 30), "--timeout", "20s"]
        provider = provider_of(run_publish(index, case, "--context", "first", "--addr", ADDR, cid_of(case), *reach))
        before = set(glob.glob(w.path(case, "v1", provider, "bafy*")))
        if case == "unread":
            run_publish(index, case, "--context", "site", *cids(case, 100, "-"), "--url", "http://127.0.0.1:%d" % (PORT + 31), "--timeout", "1s", check=False)
        else:
            run_publish(index, case, "--context", "site", *cids(case, 100, "-"), *reach)
        (block,) = set(glob.glob(w.path(case, "v1", provider, "bafy*"))) - before
        os.remove(block) if CONTROL else os.truncate(block, 0)
        if case == "reset":
            index.admin("provider", "reset", provider, check=False)
        r = run_publish(index, case, "--context", "site", "--replace", *new, *reach, check=False)
        later = run_publish(index, case, "--context", "other", *other, *reach, check=False)
        print(
            r.stderr[-700:],
            "%s: --replace exits %d, and a later run %d; absent: %d of 100 new" % (case, r.returncode, later.returncode, count_absent(index, new)),
        )
        if r.returncode:
            shown.append(case)
    return bool(shown), "--replace is stuck behind the content that it replaces, in: " + ", ".join(shown) if shown else "--replace finished"


main(scenario)
