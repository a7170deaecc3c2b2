#!/usr/bin/env python3
"""After a reindex an old announce counts again, and `catalog open` refuses for good although everything is back.

A head is announced that the index never gets to see, and polling then takes the chain on, so that it is `idle`. The reindex forgets that.
MODE=denied: a provider that was denied at the restore stays out of answers after `allow`, although all its entries are back.
CONTROL=1 leaves the announce out."""

from rig import *


def test():
    c = Cluster().plan(worker_flags=("--open", "--poll", "1s")).start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("content", 200)
    p.publish("site", content)
    if not CONTROL:
        p.served_head = head = p.head
        p.add("draft", hashes("draft", 1))
        p.announce()
        time.sleep(1)
        p.head, p.served_head = head, None
    c.await_state(p.add("more", hashes("more", 5)), seconds=60)
    wait("the chain to be idle", lambda: json.loads(fetch(c.running_worker().url + "/sync/status/" + p.id)[1])["State"] == "idle")
    denied = os.environ.get("MODE") == "denied"
    if denied:
        c.admin("provider", "deny", p.id)
    c.admin("catalog", "backup", c.path("backup"))
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
    if not c.open(30):
        return True, "the index stays closed for 30 polls; the head is %s" % c.state(str(Cid(p.head)))
    if denied:
        c.admin("provider", "allow", p.id, check=False)
    seen = c.count(content, p)
    return seen != {"found": 200}, "opened, and %s; the head is %s" % (seen, c.state(str(Cid(p.head))))


main(test)
