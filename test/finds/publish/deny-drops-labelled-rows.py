#!/usr/bin/env python3
"""Shows that `content deny` drops rows of a plain list that `find` reads whole, and exits 0 with no message (R11, O13).

Rows such as "notice-1041: CID" above a line of --- are taken for a denylist's YAML header, and a row whose
quoted first cell starts with # for a comment. CONTROL=1 leaves out the --- and the #.
"""

from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, shown = start_index(w), []
    forms = {
        "labels above ---": "notice-1041: %s\nnotice-1042: %s\n" + ("" if CONTROL else "---\n") + "%s\n",
        "quoted ticket": ('ticket,url\n"#1041",https://ipfs.io/ipfs/%s\n"#1042",https://ipfs.io/ipfs/%s\n,https://ipfs.io/ipfs/%s\n').replace(
            "#", "" if CONTROL else "#"
        ),
    }
    for name, form in forms.items():
        names = cids(name, 3, "-")
        listing = w.write("list.txt", form % tuple(names))
        run_publish(index, "chain", "--context", "site", "--addr", ADDR, *names)
        read = len(w.run("find", "--index", ",".join(index.find_urls), "--json", "--file", listing, check=False).stdout.splitlines())
        deny = index.admin("content", "deny", "--file", listing, check=False)
        served = sum(f.get("reason") != "denied" for f in answers(index, names))
        print("%s: find reads %d rows; deny exits %d (%s); %d are still served" % (name, read, deny.returncode, deny.stdout.strip(), served))
        if deny.returncode == 0 and served:
            shown.append(name)
    return bool(shown), "deny succeeded and left listed content served: " + ", ".join(shown) if shown else "every row was denied, or the list refused"


main(scenario)
