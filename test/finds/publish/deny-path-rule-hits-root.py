#!/usr/bin/env python3
"""Shows that `content deny` takes a rule for one file as a rule for its whole root, if the name starts with [ { , ; | or a quote (O14).

  deny    /ipfs/ROOT/[group] film.mkv and the like take ROOT down, and are not counted as paths
  except  !/ipfs/ROOT/[id].html after /ipfs/ROOT/* leaves ROOT served
CONTROL=1 puts a letter before each name.
"""

from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, lead = start_index(w), "a" if CONTROL else ""
    forms = [
        "/ipfs/%s/" + lead + "[id].html",
        "/ipfs/%s/" + lead + "'til-dawn.mp3",
        "/ipfs/%s/" + lead + ",draft.txt",
        "https://ipfs.io/ipfs/%s/" + lead + "[group]%%20film.mkv",
    ]
    roots, (other, wanted) = cids("root", len(forms), "-"), cids("x", 2, "-")
    run_publish(index, "chain", "--context", "site", "--addr", ADDR, other, wanted, *roots)
    rules = ["/ipfs/" + other] + [form % root for form, root in zip(forms, roots)] + ["/ipfs/%s/*" % wanted, "!/ipfs/%s/%s[id].html" % (wanted, lead)]
    r = index.admin("content", "deny", "--accept-partial", "--file", w.write("list.deny", rules), check=False)
    require(r.returncode == 0, r.stderr)
    taken = sum(f.get("reason") == "denied" for f in answers(index, roots))
    served = answers(index, [wanted])[0].get("reason") != "denied"
    return taken > 0 or served, "%d of %d roots were taken down by a rule for one file; a denied root was left served by an exception for one file: %s" % (
        taken,
        len(roots),
        served,
    )


main(scenario)
