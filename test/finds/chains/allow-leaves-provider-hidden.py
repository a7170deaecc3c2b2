#!/usr/bin/env python3
"""`provider allow` does not undo `provider deny`, if a publisher that was revoked earlier has since gone silent.

Trigger: --hide-after. The operator revokes a provider's only publisher, which leaves its content. That publisher, which has
content of its own, later goes away. The provider still shows. The operator then denies it, and allows it again.
Promise (docs/ingestion.md): `revoke-publisher` leaves what was ingested, and only a denial or its own publishers' silence hides a provider.
Cause: presence.Review keeps a hidden provider hidden if revokedIsSilent, whatever has hidden it.
CONTROL=1: the publisher stays.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "1s", "--hide-after", "4s"]).start().await_healthy()
    other, host, owner, own, content = Chain(), Chain(), Key(), hashes("own", 1), hashes("films", 10)
    other.ad(b"other", hashes("other", 1))
    c.publish(c.serve(other))
    c.admin("provider", "allow-publisher", owner.id, host.id)
    host.ad(b"films", content, provider=owner.id)
    host.ad(b"own", own)
    c.publish(server := c.serve(host))
    c.admin("provider", "revoke-publisher", owner.id, host.id)
    if not CONTROL:
        server.stop()
        wait("the publisher to be hidden", lambda: not c.found(own, host.id), 60, 0.5)
    before = c.found(content, owner.id)
    c.admin("provider", "deny", owner.id)
    c.admin("provider", "allow", owner.id)
    after = until(lambda: c.found(content, owner.id), 8, 0.5)
    return after < before, "%d hashes were found before the denial, and %d after `allow`" % (before, after)


main(test)
