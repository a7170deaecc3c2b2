#!/usr/bin/env python3
"""Lists still lose a CID in silence, if it does not start with Qm or baf[ykg] and touches other text (C1, b86e6fd).

That is every DAG-JSON (bagu...) and piece (baga...) CID, and hex multihashes. docs/client.md: "Whatever looks like a hash is read, or named in an error."
`content deny` exits 0, prints nothing about it, and leaves the content served. CONTROL=1 writes the same hashes as bafk..., and each list is an error."""

from clients import *


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3")
    lists = {
        "first row, in brackets": "hash (LOST)\nhash KEPT\n",
        "first row, with a full stop": "Please take down CID LOST.\nKEPT\n",
        "first row, cut short": "CID SHORT\nCID KEPT\n",
        "the last of a row, with a full stop": "KEPT and LOST.\n",
        "a JSON field": '{"cid":"KEPT","also":"ipfs:LOST"}\n',
    }
    publish_as(c, "alice", "site", [cid_of(what) for what in lists])
    silent = []
    for what, text in lists.items():
        lost = raw_cid(mh(what.encode()), 0x55 if CONTROL else 0x129)
        text = text.replace("LOST", lost).replace("SHORT", lost[:-3]).replace("KEPT", cid_of("kept"))
        r = c.admin("content", "deny", "--file", "-", stdin=text, check=False)
        served = w.run("find", "--index", c.find_urls[0], lost, check=False).returncode == 0
        print("%s: exit %d, named %s, served %s" % (what, r.returncode, lost[:20] in r.stderr, served))
        if r.returncode == 0 and served and lost[:20] not in r.stderr:
            silent.append(what)
    return bool(silent), "%d of %d lists lost a CID without a word" % (len(silent), len(lists))


main(test)
