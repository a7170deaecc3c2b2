#!/usr/bin/env python3
"""After the upgrade, a node no longer starts on a volume whose modes are fixed by its mount options.

Trigger: a node of 949f21bb runs on a volume that shows every file as readable by all and refuses chmod, as some shared and foreign
file systems do (here bindfs). The cluster is upgraded.

Promise (O29): any release upgrades directly on the same folders. A node's folder holds only sealed data.

Cause: claimFolder (platform/process) fails the start of every role at any error of chmod.

CONTROL=1 has the volume ignore chmod instead. Needs root and bindfs.
"""

from rig import *


def scenario() -> tuple[bool, str]:
    c = Cluster()
    node = c.plan(cache=64, patience=90, own_gids=True).nodes[0]
    for folder in node.dir, node.dir + "-volume":
        os.mkdir(folder)
    subprocess.run(["bindfs", "--chmod-ignore" if CONTROL else "--chmod-deny", "--perms=a+rX", node.dir + "-volume", node.dir], check=True)
    c.mounts.append(node.dir)
    c.program = os.path.join(os.environ["OLD_BIN_949F21B"], "hushdex")
    c.start().await_healthy().publish_cids("content", cids("content", 100))
    for p in c.procs:
        p.stop()
    c.program = HUSHDEX
    for p in c.procs:
        p.start()
    wait("the node to be ready or to exit", lambda: node.ready() or not node.running())
    return not node.running(), "the node is ready" if node.running() else "the node exited: " + node.tail(1).replace(c.root, "")


private_namespaces()
main(scenario)
