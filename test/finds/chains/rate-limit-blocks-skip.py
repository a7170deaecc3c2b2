#!/usr/bin/env python3
"""Under `skip-missing`, a publisher with a rate limit waits for ever at a missing block, and its later removal with it.

Trigger: the publisher's server allows RATE requests a second with no burst, as nginx's `limit_req` does by default, and answers others with 503.
One advertisement's entries are gone, and the next removes another context.
CODE=429 holds.
Promise (I17, C15): `skip-missing` skips after 2 s of 404 while other blocks are served, and a chain gets through a flaky publisher.
Cause: each round asks for the block just after the head, so its first try is always refused. The 404 of the retry is then NewlyMissing, which
starts the grace again (absences.note). A 503 without Retry-After is not rateLimited, although providers.md lists it beside 429.
CONTROL=1 has no rate limit.
"""

from typing import Any

from rig import *

RATE, CODE = float(os.environ.get("RATE", 10)), int(os.environ.get("CODE", 503))


def test() -> tuple[bool, str]:
    c, chain, removed = Cluster().up(), Chain(), hashes("removed", 5)
    server, lock, allowed, answers = c.serve(chain), threading.Lock(), [0.0], []
    chain.ad(b"removed", removed)
    c.publish(server)
    c.admin("provider", "skip-missing", chain.id)

    def limit(name: str, handler: Any) -> bool:
        with lock:
            if not (refused := time.time() < allowed[0] and not CONTROL):
                allowed[0] = time.time() + 1 / RATE
                answers.extend([404] * (name in server.missing))
        return refused and handler.answer(CODE)

    server.hook = limit
    server.missing.add(str(chain.entries_of[chain.ad(b"gone", hashes("gone", 5))]))
    chain.ad(b"removed", remove=True)
    c.announce(server)
    began = time.time()
    through = until(lambda: c.state(chain.head) == "acknowledged", 70, 0.5)
    return not through, "after %d s and %d answers of 404, %d of 5 removed hashes are listed: %s" % (
        time.time() - began,
        len(answers),
        c.found(removed, chain.id),
        c.chain_status(chain).get("Reason", ""),
    )


main(test)
