#!/usr/bin/env python3
"""A member that was down while the catalog grew from 3 to 5 cannot start with the new list (C19, C11, O7).

`catalog add` says to give every process the new list for its next start. With it, the member exits at once, every time.
CONTROL=1 stops the member only after the catalog has grown.
"""

import time
from rig import *


def scenario():
    c = Cluster().plan(cache=64, patience=90).start().await_healthy()
    if not c.publish_cids("first", [cid_of("first")], check=False):
        raise SetupFailed(c.last_publish)
    leader = c.leader()
    absent = next(m for m in c.members if m is not leader)
    if not CONTROL:
        absent.kill()
    for _ in range(2):
        new = c.add_member()
        new.start(catalog=c.catalog(c.members + [new]))
        time.sleep(7)
        say(c.admin("catalog", "add", new.mesh).text)
        c.members.append(new)
    if not c.publish_cids("second", [cid_of("second")], check=False):
        raise SetupFailed(c.last_publish)
    absent.kill()
    for attempt in range(3):
        absent.start()
        wait("", lambda: absent.ready() or not absent.running(), 20, needed=False)
        if absent.ready():
            return False, "the member started with the new list and caught up"
        say("exit status", absent.child.poll(), ":", absent.tail(1))
        absent.kill()
    return True, "the member exits at every start with the new list"


main(scenario)
