#!/usr/bin/env python3
"""A node or worker still takes a wrong --dir, and deletes files there, if one file has a common name (A4, f2ba177).

The node's folder has another program's LevelDB, RocksDB or Pebble at data/store, and so a data/store/LOCK. The node deletes trash/.
The worker's folder has a key that is named by its MD5 fingerprint in keys/. The worker deletes spool/, and old files in keys/.
All files here are made by this script, in its temporary folder. CONTROL=1 leaves those two files out, and both refuse."""

from rig import *


def put(process, name):
    path = os.path.join(process.dir, name)
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "w") as f:
        f.write("" if name.endswith("LOCK") else "not the index's\n")
    os.utime(path, (time.time() - 100 * 86400,) * 2)
    return path


def test():
    c = Cluster().plan()
    worker, node = c.workers[0], c.nodes[0]
    files = [put(worker, name) for name in ("spool/mail/inbox", "keys/server.pem")]
    files += [put(node, name) for name in ("trash/report.txt", "data/store/CURRENT", "data/store/MANIFEST-000002", "data/store/000003.log")]
    if not CONTROL:
        files += [put(node, "data/store/LOCK"), put(worker, "keys/" + hashlib.md5(b"a key").hexdigest())]
    c.start()

    def gone():
        left = [name for _, _, names in os.walk(c.root) for name in names]
        return [os.path.relpath(f, c.root) for f in files if os.path.basename(f) not in left]

    end = time.time() + 75
    while time.time() < end and (worker.running() or node.running()) and len(gone()) < 4:
        time.sleep(1)
    took = [p.name for p in (worker, node) if p.running()]
    return gone() or took, "deleted: %s; took the folder: %s" % (gone() or "nothing", took or "none")


main(test)
