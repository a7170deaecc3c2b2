#!/usr/bin/env python3
"""A provider publishes one folder to two indexes, with one `--serve` as providers.md says. Its machine dies, and it goes on
at a new address from a backup that lacks its last run. `--serve` vouches only for the path of the index in its own --ingest,
so the other index takes the provider for a stranger, and never follows a removal, nor anything after it.
CONTROL=1: `--serve` names the same index as the runs."""

import shutil
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, site = start_index(w), cids("site", 5, "-")
    mine = index.ingest_urls[0]
    other = start_index(w, "other", PORT + 40).ingest_urls[0]

    def argv(ingest, folder, *args):
        return ["publish", "--ingest", ingest, "--dir", w.path(folder), "--share-chain", *args]

    def publish_to_both(*args):
        for ingest, change in ((mine, args), (other, ())):
            r = w.run(*argv(ingest, "chain", "--listen", "127.0.0.1:%d" % (PORT + 30), *change), check=False)
            require(r.returncode == 0, r.stderr)

    publish_to_both("--context", "site", "--addr", ADDR, *site)
    shutil.copytree(w.path("chain"), w.path("backup"))
    publish_to_both("--context", "later", cid_of("later"))

    moved = "127.0.0.1:%d" % (PORT + 31)
    w.background([HUSHDEX, *argv(mine if CONTROL else other, "backup", "--serve", "--listen", moved)], "serve.log")
    require(until(lambda: "serving its chain" in open(w.path("serve.log")).read(), 20), "--serve did not start")
    r = w.run(*argv(mine, "backup", "--url", "http://" + moved, "--context", "site", "--remove", "--timeout", "70s"), check=False)
    print(r.stderr)
    left = 5 - count_absent(index, site)
    return left > 0, "the removal exits %d, and %d of its 5 hashes are still found" % (r.returncode, left)


main(scenario)
