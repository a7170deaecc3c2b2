#!/usr/bin/env python3
"""`content deny` still takes down the CID of another column, and exits 0, if a row of an aligned table is not aligned rune for rune.

Trigger: a table with the columns `name  site_root  cid  note`, as `column -t` prints it. One name is Japanese and has a space, and that row has no note.
MODE=right: `cid  site_root  size`, with the sizes aligned right. One row has no `cid`.
MODE=mixed: `cid` and `site_root` with a tab between, and one row with spaces in its place. That passes for a short row, whose one cell has two hashes.
Promise (R2, O25; client.md): "A header that names the column holds for every row." Every row must give a hash, or the command stops.
Cause: namedColumn.split (tools/hashlist/header.go) counts runes, and falls back to strings.Fields if a cell crosses a name's start. That drops empty cells and
splits at single spaces. parse then trusts the count of cells, or for the first column does not even count.
A refusal that changes nothing holds. CONTROL=1 uses a Latin name and tabs, and aligns the sizes left.
"""

import unicodedata

from rig import *


def pad(text: str, width: int) -> str:
    return text + " " * (width - sum(1 + (unicodedata.east_asian_width(r) == "W") for r in text))


def test() -> tuple[bool, str]:
    c = Cluster().up()
    meant, others = [cid_of("meant %d" % i) for i in range(2)], [cid_of("other %d" % i) for i in range(2)]
    c.run("publish", "--ingest", c.ingest_urls[0], "--dir", c.root + "/chain", "--context", "site", "--addr", "/dns4/a.example/tcp/1", *meant, *others)
    if os.environ.get("MODE") == "right":
        rows = [("cid", "site_root", "size"), (meant[0], others[0], "1048576"), ("", others[1], "2097152")]
        text = "".join(("%-61s%-61s%s\n" if CONTROL else "%-61s%-61s%8s\n") % row for row in rows)
    elif os.environ.get("MODE") == "mixed":
        text = "cid\tsite_root\n%s\t%s\n%s%s%s\n" % (meant[0], others[0], meant[1], "\t" if CONTROL else "    ", others[1])
    else:
        name = "login page" if CONTROL else "ログイン 画面"
        rows = [("name", "site_root", "cid", "note"), ("index.html", others[0], meant[0], "phishing"), (name, others[1], meant[1], "")]
        text = "".join("".join(map(pad, row, (15, 61, 61, 0))) + "\n" for row in rows)
    with open(c.root + "/list", "w", encoding="utf-8") as f:
        f.write(text)
    order = c.admin("content", "deny", "--file", c.root + "/list", check=False)
    say("\n" + text, order.stdout, order.stderr)
    found = c.run("find", "--json", "--index", c.find_urls[0], *meant, *others, check=False).stdout.splitlines()
    denied = {line["cid"] for line in map(json.loads, found) if line.get("reason") == "denied"}
    wrong = len(denied & set(others))
    return wrong > 0, "exit status %d; taken down: %d in the column `cid`, and %d in `site_root`" % (order.returncode, len(denied) - wrong, wrong)


main(test)
