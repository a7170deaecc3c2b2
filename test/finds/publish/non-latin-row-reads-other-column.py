#!/usr/bin/env python3
"""`content deny` takes down another column's CID, and exits 0, in a perfectly aligned table with a curly apostrophe or a Cyrillic name.

Trigger: the columns are `name  site_root  cid`, as `column -t` prints them. One row has no `cid`, and its name is "Bob's page" with U+2019.
MODE=middle: `name  cid  site_root  note`, with a Cyrillic name of one word, no `cid`, and a note of two words.
MODE=csv: `name,site_root,cid,note`. One row leaves out its note, and has an unquoted comma in its name.
MODE=refused: `name  cid  note` with every cell filled and one hash in each row. A Cyrillic name has the whole list refused, which is then the bug.
Promise (R2, O25; client.md): "A header that names the column holds for every row."
Cause: splitAligned (tools/hashlist/header.go) gives up at any rune from U+0300 on, even if all cells start under their names. splitAtSpaces then
counts words, and trusts an even count.
CONTROL=1 uses ASCII names, and quotes the comma.
"""

from rig import *

MODE = os.environ.get("MODE", "last")


def aligned(*rows: tuple[str, ...]) -> str:
    widths = [max(map(len, column)) + 2 for column in zip(*rows)]
    return "".join("".join(map(str.ljust, row, widths)).rstrip() + "\n" for row in rows)


def test() -> tuple[bool, str]:
    c = Cluster().up()
    meant, roots = [cid_of("meant %d" % i) for i in range(2)], [cid_of("root %d" % i) for i in range(2)]
    c.run("publish", "--ingest", c.ingest_urls[0], "--dir", c.root + "/chain", "--context", "site", "--addr", "/dns4/a.example/tcp/1", *meant, *roots)
    page, login, author = ("Bob's page", "login", '"Smith, J"') if CONTROL else ("Bob\u2019s page", "\u0432\u0445\u043e\u0434", "Smith, J")
    text = {
        "last": aligned(("name", "site_root", "cid"), ("index.html", roots[0], meant[0]), (page, roots[1], "")),
        "middle": aligned(("name", "cid", "site_root", "note"), ("index.html", meant[0], roots[0], "phishing"), (login, "", roots[1], "not known")),
        "csv": "name,site_root,cid,note\nindex.html,%s,%s,phishing\n%s,%s,%s\n" % (roots[0], meant[0], author, roots[1], meant[1]),
        "refused": aligned(("name", "cid", "note"), ("index.html", meant[0], "court order"), (login, meant[1], "court order")),
    }[MODE]
    with open(c.root + "/list", "w", encoding="utf-8") as f:
        f.write(text)
    order = c.admin("content", "deny", "--file", c.root + "/list", check=False)
    say("\n" + text, order.stdout, order.stderr)
    found = c.run("find", "--json", "--index", c.find_urls[0], *meant, *roots, check=False).stdout.splitlines()
    denied = {line["cid"] for line in map(json.loads, found) if line.get("reason") == "denied"}
    wrong = len(denied & set(roots))
    seen = "exit status %d; taken down: %d in the column `cid`, and %d in `site_root`" % (order.returncode, len(denied) - wrong, wrong)
    return wrong > 0 or MODE == "refused" and denied != set(meant), seen


main(test)
