#!/usr/bin/env python3
"""If release 92966d8 ever reset a provider that has a separate publisher, `catalog open` refuses for good after every later reindex.

It waits for a chain under the provider's own ID, which never existed. All content is back.
CONTROL=1 leaves the reset out."""

from rig import *


def test():
    c = Cluster().plan(program=os.path.join(os.environ["OLD_BIN_92966D8"], "hushdex")).start()
    publisher, provider, content = Publisher(c, "publisher"), Key("provider"), hashes("content", 200)
    wait("the catalog", lambda: c.admin("provider", "allow-publisher", provider.id, publisher.id, check=False).returncode == 0)
    publisher.publish("site", content, provider=provider)
    if not CONTROL:
        c.admin("provider", "reset", provider.id)
    ad = publisher.publish("more", hashes("more", 5), provider=provider)
    c.stop(c.procs)
    c.program = HUSHDEX
    c.start().await_healthy()
    c.admin("catalog", "backup", c.path("backup"))
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
    if not c.open(20):
        return True, "the index stays closed; the head is %s" % c.state(ad)
    return False, "opened: %s" % c.count(content, provider)


main(test)
