#!/usr/bin/env python3
"""An order that failed at --wait succeeds at once when it is given again, although lookups still do not show it.

Extended provider E is denied. Two nodes of a group are down, so nothing is published, and the third goes on answering.
`provider allow E` fails with "lookups do not show it yet". The same command then exits 0, and E is still in no answer.
CONTROL=1 does this with the main provider, for which the second command fails too."""

from rig import *


def test():
    c = Cluster().up()
    chain, e = Chain(), Key()
    server, content = c.serve(chain), hashes("a", 20)
    chain.ad(b"a", content, extended=[(chain.key, [], b""), (e, ["/dns4/e.example/tcp/1"], b"")])
    c.publish(server)
    who = chain.id if CONTROL else e.id
    if c.found(content, who) != 20:
        raise SetupFailed("not found before the denial")
    c.admin("provider", "deny", who)
    for name in c.named("node")[1:]:
        c[name].kill()
    runs = [c.admin("provider", "allow", who, "--wait", "4s", check=False) for _ in range(2)]
    found = c.found(content, who)
    return runs[1].returncode == 0 and found < 20, "`provider allow` exited with %s; lookups show it for %d of 20 hashes" % (
        [r.returncode for r in runs],
        found,
    )


main(test)
