#!/usr/bin/env python3
# Shows that `hushdex find` leaves rows of a list out without a word, and exits with 0 ("every CID was found"), although
# a row that it left out is of content that nobody has, or is damaged.
#   - A first row that does not parse is taken for a header if it has "ipfs", "content", "id" or the like anywhere in it.
#   - In a JSON map of names to CIDs, one name with "hash" in it is taken for the label, and all other members are left out.
# `publish` and `content deny` read lists with the same code, which the last two lines of output show.
# CONTROL=1 swaps the first two rows, and renames that member.
from clients import *


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3")
    a, b, absent = cid_of("a"), cid_of("b"), cid_of("absent")
    publish_as(c, "alice", "site", [a, b])

    def rows(first, second):
        return "%s\n%s\n" % ((second, first) if CONTROL else (first, second))

    name = "brown" if CONTROL else "hashbrown"
    lists = {
        "gateway URLs, the first cut short": rows("https://ipfs.io/ipfs/" + absent[:-3], "https://ipfs.io/ipfs/" + a),
        "gateway URLs, the first with a path before /ipfs/": rows("https://example.org/gw/ipfs/" + absent, "https://example.org/ipfs/" + a),
        "a table, the first row without a CID": rows("content.zip,", "b.zip," + a),
        "a JSON map of packages": json.dumps({name: a, "serde": absent, "tokio": b}),
        "a JSON list of maps of files": json.dumps([{name + ".js": a, "index.js": absent}]),
    }
    dropped = 0
    for what, text in lists.items():
        r = w.run("find", "--index", c.find_urls[0], "--json", stdin=text, check=False)
        print("%s: exit %d, %d lookups, error output %r" % (what, r.returncode, len(r.stdout.splitlines()), r.stderr[:60]))
        dropped += r.returncode == 0

    x, y = cid_of("x"), cid_of("y")
    open(w.path("map.json"), "w").write(json.dumps({name: x, "serde": y}))
    r = w.run(
        "publish",
        "--ingest",
        c.ingest_urls[0],
        "--dir",
        w.path("bob"),
        "--context",
        "c",
        "--addr",
        "/dns4/b.example/tcp/1",
        "--file",
        w.path("map.json"),
        check=False,
    )
    print(
        "publish of such a map: exit %d; find of its second member: exit %d"
        % (r.returncode, w.run("find", "--index", c.find_urls[0], y, check=False).returncode)
    )
    open(w.path("map.json"), "w").write(json.dumps({name: a, "serde": b}))
    r = c.admin("content", "deny", "--file", w.path("map.json"), check=False)
    print(
        "content deny of such a map: exit %d; find of its second member: exit %d"
        % (r.returncode, w.run("find", "--index", c.find_urls[0], b, check=False).returncode)
    )
    return dropped > 0, "%d of %d lists lost a row and gave exit status 0" % (dropped, len(lists))


main(test)
