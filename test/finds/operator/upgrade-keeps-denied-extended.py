#!/usr/bin/env python3
"""The first release left a denied provider in other providers' lists of extended providers. An upgrade must take it out.

Needs OLD_BIN_92966D8. CONTROL=1 denies it after the upgrade."""

from rig import *


def test():
    c = Cluster().up(release=os.environ["OLD_BIN_92966D8"])
    chain, denied, content = Chain(), Key(), hashes("site", 1)
    chain.ad(b"site", content)
    chain.ad(extended=[(chain.key, [], b""), (denied, ["/dns4/e.example/tcp/1"], BITSWAP)])
    c.publish(c.serve(chain))
    if not CONTROL:
        c.admin("provider", "deny", denied.id)
    c.upgrade()
    for process in c.procs:
        process.start()
    wait("the upgrade", lambda: c.admin("status", check=False).returncode == 0, 60, 0.05)
    if CONTROL:
        c.admin("provider", "deny", denied.id)
    wait("the content", lambda: c.found(content, chain.id), 30, 0.05)
    listed = not until(lambda: not c.found(content, denied.id), 15)
    return listed, "the denied provider is %s" % ("still in answers" if listed else "out of answers")


main(test)
