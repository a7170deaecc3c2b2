#!/usr/bin/env python3
"""A reset or reindex never asks a publisher that was revoked under 92966d8, although it is up and followed, so its content cannot come back.

Under 92966d8 publisher A adds a context and is revoked, which keeps content. B takes over. After the upgrade, `provider reset`
(a reindex does the same). Only B is asked, and the whole provider stays out of answers until the operator gives A's content up.
Needs OLD_BIN_92966D8. CONTROL=1 revokes A after the upgrade."""

import ipni
from ipni import *


def test():
    new, old = ipni.HUSHDEX, os.path.join(os.environ["OLD_BIN_92966D8"], "hushdex")
    ipni.HUSHDEX = os.path.join(tempfile.mkdtemp(), "hushdex")  # that release has no --cache-mib
    with open(os.open(ipni.HUSHDEX, os.O_WRONLY | os.O_CREAT, 0o755), "w") as f:
        f.write('#!/bin/sh\nexec "%s" "$1" "$2" "$3" "$4" "$5" "$6" "$7"\n' % old)
    c, provider, a, b, content = Cluster(), Key().id, Chain(), Chain(), hashes("content", 100)
    shutil.rmtree(os.path.dirname(ipni.HUSHDEX))
    ipni.HUSHDEX, members = old, ",".join("127.0.0.1:%d" % (PORT + n) for n in (1, 3, 5))
    c.admin = lambda *args, **kw: c.run(*args, "--catalog", members, "--credentials", c.dir + "/credentials", **kw)
    for p, context, part in ((a, b"a", content[:50]), (b, b"b", content[50:])):
        c.admin("provider", "allow-publisher", provider, p.id)
        p.ad(context, part, provider=provider)
        c.publish(c.serve(p))
    if not CONTROL:
        c.admin("provider", "revoke-publisher", provider, a.id)
    ipni.HUSHDEX = new
    for name in c.procs:
        c.kill(name)
    for name, p in c.procs.items():
        p["argv"][0] = new
        c.start(name)
    need(lambda: c.admin("status", check=False).returncode == 0, 90, "a healthy cluster")
    c.admin("provider", "revoke-publisher", provider, a.id)
    if c.found(content, provider) != 100:
        raise SetupFailed("the upgrade lost content")
    c.admin("provider", "reset", provider)
    until(lambda: c.found(content, provider) == 100, 30, 1)
    found = c.found(content, provider)
    return found < 100, "%d of 100 hashes are found, and A's advertisement is %s" % (found, c.state(a.head))


main(test)
