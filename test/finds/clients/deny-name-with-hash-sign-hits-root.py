#!/usr/bin/env python3
"""`content deny` still takes a rule for one file as a rule for its whole root, if the name starts with # or ? (O14, C2, b86e6fd).

It does the same with a name that starts with [ in a row that has a label before its path, unless that row is the first.
And an exception for such a file leaves the whole root served. CONTROL=1 puts a letter before each name."""

from clients import *


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3")
    x = "x" if CONTROL else ""
    lists = {
        "#1 hit.mp3": "version: 1\n---\n/ipfs/OTHER\n/ipfs/ROOT/%s#1%%20hit.mp3\n" % x,
        "?.html": "version: 1\n---\n/ipfs/OTHER\n/ipfs/ROOT/%s?.html\n" % x,
        "labelled [1].txt": "/ipfs/OTHER\ncase-7,/ipfs/ROOT/%s[1].txt\n" % x,
        "exception": "version: 1\n---\n/ipfs/OTHER\n/ipfs/ROOT/*\n!/ipfs/ROOT/%s#notes.txt\n" % x,
    }
    publish_as(c, "alice", "site", [cid_of(what) for what in lists])
    wrong = []
    for what, text in lists.items():
        r = c.admin("content", "deny", "--file", "-", stdin=text.replace("ROOT", cid_of(what)).replace("OTHER", cid_of("other")), check=False)
        denied = json.loads(w.run("find", "--index", c.find_urls[0], "--json", cid_of(what), check=False).stdout).get("reason") == "denied"
        print("%s: exit %d, the root is %s" % (what, r.returncode, "denied" if denied else "served"))
        if r.returncode == 0 and denied != (what == "exception"):
            wrong.append(what)
    return bool(wrong), "the root is wrongly denied or served for: %s" % (wrong or "none")


main(test)
