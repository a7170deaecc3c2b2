#!/usr/bin/env python3
"""A member that was down while the catalog grew from 3 to 5 cannot start with the new list (C19, C11, O7).

`catalog add` says to give every process the new list for its next start. With it, the member exits at once, every time.
CONTROL=1 stops the member only after the catalog has grown.
"""

import time
import hx


def scenario(c):
    c.plan().start()
    if not c.publish("first", [hx.cid("first")]):
        raise hx.SetupFailed(c.last_publish)
    leader = c.leader()
    absent = next(m for m in c.members if m is not leader)
    if not hx.CONTROL:
        absent.kill()
    for _ in range(2):
        new = c.member()
        new.start(c.catalog(c.members + [new]))
        time.sleep(7)
        hx.say(c.must("catalog", "add", new.mesh))
        c.members.append(new)
    if not c.publish("second", [hx.cid("second")]):
        raise hx.SetupFailed(c.last_publish)
    absent.kill()
    for attempt in range(3):
        absent.start()
        hx.wait("", lambda: absent.ready() or not absent.running(), 20, needed=False)
        if absent.ready():
            return False, "the member started with the new list and caught up"
        hx.say("exit status", absent.child.poll(), ":", absent.tail(1))
        absent.kill()
    return True, "the member exits at every start with the new list"


hx.main(scenario)
