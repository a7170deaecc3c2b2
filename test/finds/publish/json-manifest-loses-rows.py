#!/usr/bin/env python3
"""Shows that a JSON map of names to CIDs is cut to one row, in silence, if one name looks like a label (R11).

A site's manifest with the path "/", or with a name such as "hashing", "refs" or "docs/cid", gives that entry alone.
`publish --replace` then withdraws all the others and exits 0, `find` exits 0 after one lookup, and `content deny` denies one.
CONTROL=1 gives that entry the name "home".
"""

import json
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, shown = start_index(w), []
    for n, odd in enumerate(["/", "blog/hashtags", "docs/cid", "refs"]):
        names = cids("site%d" % n, 50, "-")
        manifest = w.write("manifest.json", json.dumps(dict(zip(["home" if CONTROL else odd] + ["/page-%d.html" % i for i in range(49)], names)), indent=1))
        run_publish(index, "chain", "--context", "site", "--addr", ADDR, *names)
        r = run_publish(index, "chain", "--context", "site", "--replace", "--file", manifest, check=False)
        lost = count_absent(index, names)
        found = w.run("find", "--index", ",".join(index.find_urls), "--json", "--file", manifest, check=False)
        deny = index.admin("content", "deny", "--file", manifest, check=False)
        served = sum(f.get("reason") != "denied" for f in answers(index, names))
        print(
            "%-14s publish exits %d, %d of 50 absent; find exits %d with %d lines; deny exits %d, %d not denied"
            % (odd, r.returncode, lost, found.returncode, len(found.stdout.splitlines()), deny.returncode, served)
        )
        if r.returncode == 0 and lost or found.returncode < 2 and len(found.stdout.splitlines()) < 50 or deny.returncode == 0 and served:
            shown.append(odd)
    return bool(shown), "rows were dropped in silence beside the names " + " ".join(shown) if shown else "no row was dropped in silence"


main(scenario)
