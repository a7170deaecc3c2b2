#!/usr/bin/env python3
"""A chain falls behind for ever, and status does not name it.

A publisher 80 ms away adds 40 advertisements a second, and answers 429 past 30 requests a second. Status must name the provider within a minute.
Once the limit is lifted, the chain must catch up although the publisher goes on, and status must stop naming it. CONTROL=1: there is no limit."""

from rig import *


def test() -> tuple[bool, str]:
    c, chain = Cluster().up(), Chain()
    server, limited, done, served = c.serve(chain), not CONTROL, threading.Event(), []

    def far(name: str, handler) -> bool:
        time.sleep(0.08)
        if limited and len(served) >= 30 and time.time() - served[-30] < 1:
            return handler.answer(429)
        served.append(time.time())
        return False

    def publish() -> None:
        while not done.wait(1 / 40):
            name = str(len(chain.entries_of))
            chain.ad(name.encode(), hashes(name, 1))
            if len(chain.entries_of) % 10 == 1:
                c.announce(server)

    def named() -> bool:
        return "provider %s is falling behind" % chain.id in c.admin("status", check=False).stdout

    server.hook = far
    threading.Thread(target=publish, daemon=True).start()
    noticed, lag, made = until(named, 60, 1), c.chain_status(chain).get("Lag"), len(chain.entries_of)
    limited, newest, lifted = False, chain.head, time.time()
    caught_up = until(lambda: c.state(newest) == "acknowledged" and not named(), 60, 1)
    done.set()
    text = "with %d advertised, Lag was %s and status named the provider: %s; %.0f s later it had caught up: %s"
    return bool(noticed) == bool(CONTROL) or not caught_up, text % (made, lag, noticed, time.time() - lifted, caught_up)


main(test)
