#!/usr/bin/env python3
"""`catalog restore --reindex` applies a provider's earlier and present publishers in any order, and so loses content.

The earlier publisher advertised context "site" and removed it. The provider then moved to a publisher of its own,
with a new address, and advertised "site" anew. Both serve their whole chains throughout; the earlier one is slower.
After the restore the old removal comes last: "site" reads as "nobody has it", and the old address is back.
`catalog open` succeeds without --force. HOW=reset uses `provider reset` in place of the restore.
CONTROL=1 makes the present publisher the slower one."""

from rig import *

OLD, NEW = "/dns4/old.example/tcp/4001", "/dns4/new.example/tcp/4001"


def test():
    c = Cluster().plan().start().await_healthy()
    earlier, present = Publisher(c, "earlier"), Publisher(c, "provider")
    c.admin("provider", "allow-publisher", present.id, earlier.id, quiet=True)
    earlier.publish("kept", hashes("kept", 100), provider=present.key, addr=OLD)
    earlier.publish("site", hashes("first site", 100), provider=present.key, addr=OLD)
    earlier.publish("site", remove=True, provider=present.key, addr=OLD)
    present.publish("site", hashes("site", 100), addr=NEW)

    def look():
        r = c.run("find", "--json", "--index", c.nodes[0].url, cids_of(hashes("kept", 1))[0], check=False)
        return c.count(hashes("site", 100), present), [a for record in json.loads(r.stdout).get("records", []) for a in record["addrs"]]

    if look() != ({"found": 100}, [NEW]):
        raise SetupFailed("before the restore: %s %s" % look())
    (present if CONTROL else earlier).delay = 0.4
    if os.environ.get("HOW") == "reset":
        c.admin("provider", "reset", present.id)
    else:
        c.admin("catalog", "backup", c.path("backup"))
        c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
        if not c.open():
            return False, "catalog open refuses, so nothing is answered wrongly"
    time.sleep(10)
    c.await_healthy()
    c.admin("provider", "list")
    return look() != ({"found": 100}, [NEW]), 'open and Healthy; the 100 hashes of "site": %s; the provider\'s address: %s' % look()


main(test)
