#!/usr/bin/env python3
"""`catalog open` succeeds while a chain is being read again, so acknowledged content reads as "nobody has it".

After the backup, provider P is allowed on publisher Q's chain, and its content is acknowledged. The operator restores with
--reindex --accept-rollback and, as docs/catalog.md says, repeats the later orders before `catalog open`. The chain had reached its
head once (rejecting P), so `open` does not wait for the second reading that the orders start.
HOW=denied: P has its own chain, and was denied at the backup and allowed later. The restored index forgets its address, which `open` takes for "no chain".
CONTROL=1 restores with --keep, and so repeats no order."""

from rig import *


def test():
    c = Cluster().plan(worker_flags=[]).start().await_healthy()
    q, denied = Publisher(c, "q"), os.environ.get("HOW") == "denied"
    p = q.key if denied else Key("p")
    c.admin("provider", "allow", q.id)
    q.publish("own", hashes("own", 10))
    if denied:
        c.admin("provider", "deny", q.id)
    c.admin("catalog", "backup", c.path("backup"))
    later = [("provider", "allow", p.id)] + ([] if denied else [("provider", "allow-publisher", p.id, q.id)])
    for order in later:
        c.admin(*order)
    content = []
    for i in range(3 if denied else 30):
        content += hashes("p %d" % i, 10)
        q.publish("p %d" % i, content[-10:], provider=p)
    if denied:
        q.delay = 3
    c.restore(c.path("backup"), "--reindex", *(["--keep", c.orders()] if CONTROL else ["--accept-rollback"]))
    time.sleep(0 if CONTROL else 6)
    q.delay = q.delay or 0.3  # a distant publisher; a real chain is longer instead
    for order in [] if CONTROL else later:
        c.admin(*order)
    if not c.open(90):
        return False, "the index stays closed"
    opened, first = time.time(), c.count(content, p)
    problems = c.status().get("problems")
    wait("the content", lambda: c.count(content, p) == {"found": len(content)})
    return "absent" in first, "once open, acknowledged hashes: %s; problems: %s; all found %.0f s later" % (first, problems, time.time() - opened)


main(test)
