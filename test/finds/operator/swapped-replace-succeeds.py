#!/usr/bin/env python3
"""`catalog replace` exits with 0 although the address to remove never was a member's, and the history lists it.

Trigger: `catalog replace NEW OLD`, with the two swapped. Nothing changes, and OLD stays a member.
MODE=four: with four members, as on the way to five, a mistyped OLD adds a fifth and removes none.
CONTROL=1: the right addresses.
Promises O19, O26. Cause: `finishes` in checkWasMember takes both for the end of a replacement that was cut short.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()

    def new_member() -> str:
        c.members.append(c.add("catalog", ["--nodes", "3"]))
        return c.members[-1].start().mesh

    old, new = c.members[2].mesh, new_member()
    wrong = [new, old]
    if os.environ.get("MODE") == "four":
        c.admin("catalog", "add", new)
        wrong = ["127.0.0.1:%d" % c.take_port(), new := new_member()]
    code = c.admin("catalog", "replace", *([old, new] if CONTROL else wrong), check=False).returncode
    c.admin("catalog", "history")
    members = [m["addr"] for m in c.status()["members"]]
    return code == 0 and old in members, "exit %d; %s was to go, and the members are %s" % (code, old, members)


main(test)
