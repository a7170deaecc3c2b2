#!/usr/bin/env python3
"""A worker does not start on its own folder of release 202b94c if that has any file of the operator's, and no key file (O23, f2ba177).

Here the folder holds the worker's credential, as with one Docker volume. The worker has ingested only small contexts, so
spool/ and keys/ are empty. A node and a member with the same layout start. Needs OLD_BIN_202B94C.
CONTROL=1 keeps the credentials elsewhere."""

from rig import *

OLD = os.path.join(os.environ["OLD_BIN_202B94C"], "hushdex")


def test():
    c = Cluster().plan(program=OLD)
    shared, own = c.credentials, [c.workers[0], c.nodes[0], c.members[0]]

    def start():
        for p in c.procs:
            if p in own and not CONTROL:
                c.credentials = os.path.join(p.dir, "credentials")
                shutil.copytree(os.path.join(shared, p.role), os.path.join(c.credentials, p.role), dirs_exist_ok=True)
            p.start()
            c.credentials = shared

    start()
    c.await_healthy()
    Publisher(c, "alice").publish("site", hashes("a", 100))
    c.stop(c.procs)
    c.program = HUSHDEX
    start()
    time.sleep(8)
    dead = [p for p in c.procs if not p.running()]
    return dead, "; ".join("%s ended: %s" % (p.name, p.tail(1).replace(c.root, "")) for p in dead) or "every process started"


main(test)
