#!/usr/bin/env python3
"""Shows that a JSON map of names to CIDs is cut to one row, in silence, if one name looks like a label (R11).

A site's manifest with the path "/", or with a name such as "hashing", "refs" or "docs/cid", gives that entry alone.
`publish --replace` then withdraws all the others and exits 0, `find` exits 0 after one lookup, and `content deny` denies one.
CONTROL=1 gives that entry the name "home".
"""

import json
import hx


def scenario(w):
    index, shown = w.up(), []
    for n, odd in enumerate(["/", "blog/hashtags", "docs/cid", "refs"]):
        names = hx.cids("site%d" % n, 50)
        manifest = w.write("manifest.json", json.dumps(dict(zip(["home" if hx.CONTROL else odd] + ["/page-%d.html" % i for i in range(49)], names)), indent=1))
        index.must_publish("chain", "--context", "site", "--addr", hx.ADDR, *names)
        r = index.publish("chain", "--context", "site", "--replace", "--file", manifest)
        lost = index.absent(names)
        found = hx.run("find", "--index", index.index, "--json", "--file", manifest)
        deny = index.admin("content", "deny", "--file", manifest)
        served = sum(f.get("reason") != "denied" for f in index.find(names))
        print(
            "%-14s publish exits %d, %d of 50 absent; find exits %d with %d lines; deny exits %d, %d not denied"
            % (odd, r.returncode, lost, found.returncode, len(found.stdout.splitlines()), deny.returncode, served)
        )
        if r.returncode == 0 and lost or found.returncode < 2 and len(found.stdout.splitlines()) < 50 or deny.returncode == 0 and served:
            shown.append(odd)
    return bool(shown), "rows were dropped in silence beside the names " + " ".join(shown) if shown else "no row was dropped in silence"


hx.main(scenario)
