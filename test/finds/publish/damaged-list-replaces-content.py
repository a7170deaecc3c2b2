#!/usr/bin/env python3
"""`publish --replace` reads a part of a damaged list, withdraws the rest of the content, and exits 0.

Trigger: a CSV whose end is zeros, as an unfinished download or a crash leaves it. They begin at a page's boundary, in a row's last column.
MODE=hole has one page of zeros in the middle. MODE=joined is the output of `ipfs pin ls` on one line, as `echo $pins` gives it.
MODE=argument gives several gateway URLs as one argument, as "$(cat urls)" does.
Promise (P2, R2): bad input changes nothing, and whatever looks like a hash is read, or the command does nothing. A zeroed CAR is refused.
Cause: hashlist.Read looks for NUL only at the start, and only to reword an error. Elsewhere it is padding. kuboRow takes all that follows
"recursive" for one pin's name, and Parse takes all that follows a URL's root for a path, even across lines.
The control gives the sound list.
"""

from kit import *

MODE, PAGE = os.environ.get("MODE", "tail"), 4096


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    content = cids("site", 10 if MODE == "argument" else 400)
    run_publish(c, "chain", "--addr", ADDR, "--context", "site", *content)
    if MODE == "argument":
        urls = ["https://%s.ipfs.dweb.link" % cid for cid in content]
        given = urls if CONTROL else ["\n".join(urls)]
    elif MODE == "joined":
        given = ["--file", c.write("pins", ("\n" if CONTROL else " ").join(cid + " recursive" for cid in content) + "\n")]
    else:
        table = ("cid,name\n" + "".join("%s,site/images/holidays/2026/the-harbour-at-dawn/photo-%d.jpg\n" % (cid, i) for i, cid in enumerate(content))).encode()
        in_name = lambda at: b"," in table[:at].rsplit(b"\n", 1)[1]
        at = next(at for at in range(PAGE, len(table) - PAGE, PAGE) if in_name(at) and (MODE == "tail" or in_name(at + PAGE)))
        end = at + PAGE if MODE == "hole" else len(table)
        given = ["--file", c.write("list.csv", table if CONTROL else table[:at] + bytes(end - at) + table[end:])]
    result = run_publish(c, "chain", "--context", "site", "--replace", *given, check=False)
    lost = count_absent(c, content)
    return lost > 0, "publish exits %d, and %d of %d hashes are withdrawn" % (result.returncode, lost, len(content))


main(test)
