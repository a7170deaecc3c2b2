#!/usr/bin/env python3
"""A worker or node that is given a wrong --dir deletes files that are not its own, without a word.

--dir names a folder that holds other things, as /var or a disk's mount point does. A worker deletes all of spool/, and what is
older than 90 days in keys/. A node deletes all of trash/. All files here are made by this script, in its temporary folder.
Each must refuse its folder, and name what is in it.
CONTROL=1 puts the same files beside those folders, and then both must run."""

from rig import *


def test():
    c = Cluster().plan()
    files = []
    for process, name in (c.workers[0], "spool/mail/inbox"), (c.workers[0], "keys/server.pem"), (c.nodes[0], "trash/report.txt"):
        files.append(os.path.join(process.dir + ("-other" if CONTROL else ""), name))
        os.makedirs(os.path.dirname(files[-1]))
        with open(files[-1], "w") as f:
            f.write("not the index's\n")
        os.utime(files[-1], (time.time() - 100 * 86400,) * 2)
    c.start()
    misled = [c.workers[0], c.nodes[0]]
    end = time.time() + (20 if CONTROL else 90)
    while time.time() < end and any(p.running() for p in misled):
        time.sleep(1)
    left = [name for _, _, names in os.walk(c.root) for name in names]
    gone = [os.path.relpath(f, c.root) for f in files if os.path.basename(f) not in left]
    refused = lambda p, name: not p.running() and 'holds "' + name in open(p.log).read()
    wrong = [p.name for p, name in zip(misled, ("spool/mail", "trash/report.txt")) if not (p.running() if CONTROL else refused(p, name))]
    return gone or wrong, "deleted: %s; did not do as it should: %s" % (gone or "nothing", wrong or "none")


main(test)
