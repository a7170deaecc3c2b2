#!/usr/bin/env python3
"""After an upgrade from 202b94c the catalog's members hold different ledgers, and a later `provider reset` stops all acknowledgements (O23).

A member saves its table once a minute, by its own timer, and at a start applies the rest of its log again. The new program then
fills in fields that the old one did not, so members that had saved different parts end up different.
Under 202b94c a provider's chain forks, and the provider is reset. One member is restarted, which shifts its timer, and all are
up and current at the upgrade. MODE=down: it is down instead. The upgraded cluster is Healthy. Then `provider reset`, and
another provider advertises. Needs OLD_BIN_202B94C. CONTROL=1 leaves that member alone."""

from rig import *


def old_cluster(folder, *flags):
    c = Cluster()
    c.program = c.reader = os.path.join(folder, "hushdex")
    c.up(*flags)

    def upgrade():
        c.reader = HUSHDEX
        c.upgrade(signal.SIGTERM)
        c.start().await_healthy(90)

    return c, upgrade


def test():
    c, upgrade = old_cluster(os.environ["OLD_BIN_202B94C"])
    p, other, content = Chain(), Chain(), hashes("content", 50)
    s, began, down = c.serve(p), time.time(), os.environ.get("MODE") == "down"
    if not CONTROL:
        time.sleep(0 if down else 30)
        c["catalog-3"].kill()
        if not down:
            c["catalog-3"].start()
    first = p.ad(b"content", content)
    p.ad(b"abandoned", hashes("abandoned", 50))
    c.publish(s)
    p.head = first
    p.ad(b"fork", hashes("fork", 50))
    c.publish(s)
    c.admin("provider", "reset", p.id)
    c.await_state(p.head)
    time.sleep(max(began + 68 - time.time(), 0))
    upgrade()
    time.sleep(3)
    reset = c.admin("provider", "reset", p.id, "--wait", "10s", check=False)
    other.ad(b"other", hashes("other", 50))
    c.announce(c.serve(other))
    acknowledged = until(lambda: c.state(other.head) == "acknowledged", 30)
    status = c.admin("status", check=False)
    print(status.stdout + reset.stderr)
    return not acknowledged, "`reset` exits %d and `status` %d; another provider's advertisement is %s" % (
        reset.returncode,
        status.returncode,
        c.state(other.head),
    )


main(test)
