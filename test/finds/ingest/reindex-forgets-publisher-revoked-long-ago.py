#!/usr/bin/env python3
"""A reset or reindex never asks a publisher that was revoked under 92966d8, although it is up and followed, so its content cannot come back.

Under 92966d8 publisher A adds a context and is revoked, which keeps content. B takes over. After the upgrade, `provider reset`
(a reindex does the same). Only B is asked, and the whole provider stays out of answers until the operator gives A's content up.
Needs OLD_BIN_92966D8. CONTROL=1 revokes A after the upgrade."""

from rig import *


def test():
    c, provider, a, b, content = Cluster().up(release=os.environ["OLD_BIN_92966D8"]), Key().id, Chain(), Chain(), hashes("content", 100)
    for p, context, part in ((a, b"a", content[:50]), (b, b"b", content[50:])):
        c.admin("provider", "allow-publisher", provider, p.id)
        p.ad(context, part, provider=provider)
        c.publish(c.serve(p))
    if not CONTROL:
        c.admin("provider", "revoke-publisher", provider, a.id)
    c.program = HUSHDEX
    for process in c.procs:
        process.kill()
    for p in c.procs:
        p.argv[0] = HUSHDEX
        p.start()
    wait("a healthy cluster", lambda: c.admin("status", check=False).returncode == 0, 90, 0.05)
    c.admin("provider", "revoke-publisher", provider, a.id)
    if c.found(content, provider) != 100:
        raise SetupFailed("the upgrade lost content")
    c.admin("provider", "reset", provider)
    until(lambda: c.found(content, provider) == 100, 30, 1)
    found = c.found(content, provider)
    return found < 100, "%d of 100 hashes are found, and A's advertisement is %s" % (found, c.state(a.head))


main(test)
