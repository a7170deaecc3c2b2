#!/usr/bin/env python3
"""A chain that 949f21bb read in full cannot be rebuilt after the upgrade, if its first advertisement was rejected for an extra field.

Trigger: a publisher's first advertisement has a field too many. 949f21bb rejects it, and acknowledges the rest. After the upgrade the operator rebuilds the provider.
Promise (I19, I24, O29): what a chain rejected stays so, and a rebuild reads a chain that is served whole.
Cause: checkStartsChain (ingest/fetch/advertisement.go) makes the block unreadable, and the walk waits at it although the ledger has passed it.
Needs OLD_BIN_949F21B. CONTROL=1 leaves out the field.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chain, hs = Cluster().up(release=os.environ["OLD_BIN_949F21B"]), Chain(), hashes("a", 5)
    fields = advertisement(chain.key, chain.id, None, NO_ENTRIES, b"", ["/dns4/a.example/tcp/1"], b"", False)
    chain.head = chain.put(fields | ({} if CONTROL else {"Note": "first try"}))
    chain.ad(b"a", hs)
    c.publish(c.serve(chain))
    c.upgrade(signal.SIGTERM)
    for process in c.procs:
        process.start()
    wait("a healthy cluster", lambda: c.admin("status", check=False).returncode == 0, 90, 0.05)
    done, why = succeeds(c.forget(chain.id), 60), c.rebuild(chain.id)
    return not done, "the command succeeded" if done else "the command does not succeed: %s" % why


main(test)
