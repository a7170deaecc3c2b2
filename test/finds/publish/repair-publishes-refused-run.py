#!/usr/bin/env python3
"""Shows that mending a copy of the folder carries out a command that publish had refused (I22: bad input leaves the chain unchanged).

`--context site --remove --addr /ip4/0.0.0.0/...` is refused, but leaves its signed block in the folder. A copy made during the next run has
that run's head without its block. Repair takes the refused block for the newest, and the context is withdrawn. With CONTENT=1 the refused run adds content.
CONTROL=1 leaves out the refused command.
"""

import os
import shutil
import hx


def scenario(w):
    index, site, refused = w.up(), hx.cids("site", 100), hx.cids("refused", 100)
    reach = ["--listen", "127.0.0.1:%d" % (hx.PORT + 30), "--timeout", "30s"]
    provider = hx.provider_of(index.must_publish("chain", "--context", "site", "--addr", hx.ADDR, *site, *reach))
    if not hx.CONTROL:
        r = index.publish("chain", "--context", "site", *(refused if os.environ.get("CONTENT") else ["--remove"]), "--addr", "/ip4/0.0.0.0/tcp/4001", *reach)
        hx.need(r.returncode == 2 and index.absent(site) == 0, "the command was not refused")
        print(r.stderr)
    # As tar or rsync do: the names are listed before the run, and the head is read after it.
    shutil.copytree(w.path("chain"), w.path("copy"))
    index.must_publish("chain", "--context", "docs", hx.cid("docs"), *reach)
    shutil.copy(w.path("chain", "v1", provider, "head"), w.path("copy", "v1", provider, "head"))
    r = index.publish("copy", *reach)
    print(r.stderr)
    lost, leaked = index.absent(site), 100 - index.absent(refused)
    return lost + leaked > 0, "the run exits %d; %d of 100 acknowledged hashes are absent, and %d refused ones show" % (r.returncode, lost, leaked)


hx.main(scenario)
