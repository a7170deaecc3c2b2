#!/usr/bin/env python3
"""A front that is refused a node's folder of 202b94c leaves its mark there, and the node is then refused its own folder (O23, f2ba177).

During the upgrade, `hushdex front` is started once with a node's --dir. It ends, and says to run `hushdex node` there.
That now fails too, and tells the operator to give the node another folder. Needs OLD_BIN_202B94C.
CONTROL=1 leaves the mistaken start out."""

from rig import *

OLD = os.path.join(os.environ["OLD_BIN_202B94C"], "hushdex")


def test():
    c = Cluster().plan(program=OLD, fronts=1).start().await_healthy()
    Publisher(c, "alice").publish("site", hashes("a", 1000))
    c.stop(c.procs)
    c.program = HUSHDEX
    node, front = c.nodes[0], c.fronts[0]
    if not CONTROL:
        own, front.dir = front.dir, node.dir
        front.start()
        wait("the front to be refused", lambda: not front.running())
        say(front.tail(1).strip())
        front.dir = own
    c.start()
    time.sleep(6)
    return not node.running(), "the node runs" if node.running() else "the node ended: " + node.tail(1).replace(c.root, "")


main(test)
