#!/usr/bin/env python3
"""`content deny` refuses a list with one hash in each row, because one name outgrows its column.

Trigger: `printf "%-20s %s"` prints `name` and `cid`. One name has 26 characters.
Promise (R2, O25; client.md): "A header that names the column holds for every row."
Cause: once the first row is aligned, splitAtSpaces (tools/hashlist/header.go) refuses each row that is not, even if its cells are even and it has one hash.
CONTROL=1 has short names.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().up()
    rows = [("name", "cid"), ("index.html", cid_of("index")), ("login.html" if CONTROL else "account-verification.xhtml", cid_of("login"))]
    with open(c.root + "/list", "w", encoding="utf-8") as f:
        f.writelines("%-20s %s\n" % row for row in rows)
    order = c.admin("content", "deny", "--file", c.root + "/list", check=False)
    return order.returncode != 0, "exit status %d: %s" % (order.returncode, order.stdout + order.stderr)


main(test)
