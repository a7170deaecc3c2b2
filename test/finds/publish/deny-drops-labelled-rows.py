#!/usr/bin/env python3
"""Shows that `content deny` drops rows of a plain list that `find` reads whole, and exits 0 with no message (R11, O13).

Rows such as "notice-1041: CID" above a line of --- are taken for a denylist's YAML header, and a row whose
quoted first cell starts with # for a comment. CONTROL=1 leaves out the --- and the #.
"""

import hx


def scenario(w):
    index, shown = w.up(), []
    forms = {
        "labels above ---": "notice-1041: %s\nnotice-1042: %s\n" + ("" if hx.CONTROL else "---\n") + "%s\n",
        "quoted ticket": ('ticket,url\n"#1041",https://ipfs.io/ipfs/%s\n"#1042",https://ipfs.io/ipfs/%s\n,https://ipfs.io/ipfs/%s\n').replace(
            "#", "" if hx.CONTROL else "#"
        ),
    }
    for name, form in forms.items():
        names = hx.cids(name, 3)
        listing = w.write("list.txt", form % tuple(names))
        index.must_publish("chain", "--context", "site", "--addr", hx.ADDR, *names)
        read = len(hx.run("find", "--index", index.index, "--json", "--file", listing).stdout.splitlines())
        deny = index.admin("content", "deny", "--file", listing)
        served = sum(f.get("reason") != "denied" for f in index.find(names))
        print("%s: find reads %d rows; deny exits %d (%s); %d are still served" % (name, read, deny.returncode, deny.stdout.strip(), served))
        if deny.returncode == 0 and served:
            shown.append(name)
    return bool(shown), "deny succeeded and left listed content served: " + ", ".join(shown) if shown else "every row was denied, or the list refused"


hx.main(scenario)
