#!/usr/bin/env python3
"""Under `skip-missing`, a mirror lacks an advertisement's entries, and the operator revokes it. The provider's own publisher has the same chain,
and serves them, yet they are never indexed. MODE=deny: the mirror is denied. CONTROL=1: it keeps its permission."""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, copy, content = Cluster().up(), Chain(), Chain(), hashes("late", 5)
    c.admin("provider", "skip-missing", chain.id)
    c.admin("provider", "allow-publisher", "--serve-only", chain.id, copy.id)
    own, mirror = c.serve(chain), c.serve(copy)
    ad = chain.ad(b"late", content)
    copy.blocks, copy.head = chain.blocks, chain.ad(b"next", hashes("next", 5))
    mirror.missing.add(str(chain.entries_of[ad]))
    c.publish(mirror)
    c.await_state(ad, "skipped")
    if not CONTROL:
        c.admin("provider", *(["deny", copy.id] if os.environ.get("MODE") == "deny" else ["revoke-publisher", chain.id, copy.id]))
    chain.ad(b"last", hashes("last", 5))
    c.publish(own)
    until(lambda: c.state(ad) == "acknowledged", 20)
    found = c.found(content, chain.id)
    return found != 5, "the advertisement is %s, and %d of 5 hashes are found" % (c.state(ad), found)


main(test)
