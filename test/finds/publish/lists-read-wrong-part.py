#!/usr/bin/env python3
"""Shows three lists that `content deny` misreads with exit 0 and no message (R11, O13, O14).

  title     "Takedown CIDs, March" above two CIDs on each line is taken for a header that names column 1. The second CIDs stay served.
  piece     the header `root,piece_cid` makes it deny the piece CIDs. The roots stay served.
  defanged  `https://CID.ipfs.dweb[.]link/page.html`, as abuse reports write it, is cut at the bracket, and the whole root is taken down.
CONTROL=1 has no comma in the title, `cid` for `root`, and no brackets. An error that changes nothing is right. CASES picks some.
"""

import os
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, shown = start_index(w), []
    for case in os.environ.get("CASES", "title,piece,defanged").split(","):
        a, b, c, d = content = cids(case, 4, "-")
        run_publish(index, "chain", "--context", case, "--addr", ADDR, *content)
        lines, meant = {
            "title": (["Takedown CIDs for March" if CONTROL else "Takedown CIDs, March", a + ", " + b, c + ", " + d], content),
            "piece": (["cid,piece_cid" if CONTROL else "root,piece_cid", a + "," + b, c + "," + d], [a, c]),
            "defanged": (["https://%s.ipfs.dweb%slink/page.html" % (a, "." if CONTROL else "[.]"), b], [b]),
        }[case]
        r = index.admin("content", "deny", "--file", w.write(case, lines), check=False)
        denied = [name for name, found in zip(content, answers(index, content)) if found.get("reason") == "denied"]
        left, hit = len(set(meant) - set(denied)), len(set(denied) - set(meant))
        print("%s: exit %d, %d left served, %d taken down by mistake\n%s" % (case, r.returncode, left, hit, (r.stdout + r.stderr)[:300]))
        if r.returncode == 0 and (left or hit):
            shown.append(case)
    return bool(shown), "misread in silence: " + ", ".join(shown) if shown else "each list was read as meant, or refused"


main(scenario)
