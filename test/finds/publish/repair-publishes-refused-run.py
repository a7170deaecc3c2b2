#!/usr/bin/env python3
"""Shows that mending a copy of the folder carries out a command that publish had refused (I22: bad input leaves the chain unchanged).

`--context site --remove --addr /ip4/0.0.0.0/...` is refused, but leaves its signed block in the folder. A copy made during the next run has
that run's head without its block. Repair takes the refused block for the newest, and the context is withdrawn. With CONTENT=1 the refused run adds content.
CONTROL=1 leaves out the refused command.
"""

import os
import shutil
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, site, refused = start_index(w), cids("site", 100, "-"), cids("refused", 100, "-")
    reach = ["--listen", "127.0.0.1:%d" % (PORT + 30), "--timeout", "30s"]
    provider = provider_of(run_publish(index, "chain", "--context", "site", "--addr", ADDR, *site, *reach))
    if not CONTROL:
        r = run_publish(
            index,
            "chain",
            "--context",
            "site",
            *(refused if os.environ.get("CONTENT") else ["--remove"]),
            "--addr",
            "/ip4/0.0.0.0/tcp/4001",
            *reach,
            check=False,
        )
        require(r.returncode == 2 and count_absent(index, site) == 0, "the command was not refused")
        print(r.stderr)
    # As tar or rsync do: the names are listed before the run, and the head is read after it.
    shutil.copytree(w.path("chain"), w.path("copy"))
    run_publish(index, "chain", "--context", "docs", cid_of("docs"), *reach)
    shutil.copy(w.path("chain", "v1", provider, "head"), w.path("copy", "v1", provider, "head"))
    r = run_publish(index, "copy", *reach, check=False)
    print(r.stderr)
    lost, leaked = count_absent(index, site), 100 - count_absent(index, refused)
    return lost + leaked > 0, "the run exits %d; %d of 100 acknowledged hashes are absent, and %d refused ones show" % (r.returncode, lost, leaked)


main(scenario)
