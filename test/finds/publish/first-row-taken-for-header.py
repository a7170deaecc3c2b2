#!/usr/bin/env python3
"""Shows that a list's first row is dropped with no message, if its CID cannot be read and it has a word such as "ipfs" (R11).

The row is taken for a header. `content deny` exits 0 and leaves that content served; `publish --replace` exits 0 and withdraws it.
CONTROL=1 puts the same row second, where it stops the command and is named, as the manual says.
"""

from kit import *

URL = "https://ipfs.io/ipfs/%s"
FORMS = {
    "last letter lost": (lambda c: URL % c[:-1], URL),
    "full stop after it": (lambda c: URL % c + ".", URL),
    "no scheme": (lambda c: "ipfs.io/ipfs/" + c, URL),
    "in angle brackets": (lambda c: "<" + URL % c + ">", URL),
    "CID: before it": (lambda c: "CID:" + c, "%s"),
    "CSV, empty cell": (lambda c: "content/index.md,", "content/page.md,%s"),
}


def scenario():
    w = Workspace(patience=PATIENCE)
    index, shown = start_index(w), []
    for name, (odd, usual) in FORMS.items():
        a, b, c = names = cids(name, 3, "-")
        rows = [odd(a), usual % b, usual % c]
        listing = w.write("list.txt", [rows[1], rows[0], rows[2]] if CONTROL else rows)
        run_publish(index, "chain", "--context", "site", "--addr", ADDR, *names)
        deny = index.admin("content", "deny", "--file", listing, check=False)
        missed = deny.returncode == 0 and "line 1" not in deny.stderr and answers(index, [a])[0].get("reason") != "denied"
        index.admin("content", "allow", *names, check=False)
        r = run_publish(index, "chain", "--context", "site", "--replace", "--file", listing, check=False)
        lost = r.returncode == 0 and "line 1" not in r.stderr and count_absent(index, [a]) == 1
        print("%-20s deny exits %d, still served: %s; publish exits %d, withdrawn: %s" % (name, deny.returncode, missed, r.returncode, lost))
        if missed or lost:
            shown.append(name)
    return bool(shown), "%d of %d forms of first row were dropped in silence" % (len(shown), len(FORMS))


main(scenario)
