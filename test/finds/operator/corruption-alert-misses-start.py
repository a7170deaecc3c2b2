#!/usr/bin/env python3
"""HushdexCorruption does not fire for damage that a node finds when it starts, although it then discards its whole store.

One bit of a stopped node's MANIFEST flips. `inspect` calls it corrupt. The node starts again
with an empty store and refills, but hushdex_node_corruptions_total stays 0, and status is Healthy: nothing names the bad disk.
CONTROL=1 flips a bit in the middle of the file of entries, which is counted."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    p, content, node = Publisher(c, "provider"), hashes("a", 20000), c.nodes[0]
    p.publish("a", content)
    store = node.dir + "/data/store"
    wait("a file of entries", lambda: "entries  " in c.run("inspect", store, check=False).stdout, 120, 1)
    c.stop([node])
    files = {l.split()[1]: l.split()[0] for l in c.run("inspect", store, check=False).stdout.splitlines() if ".hx" in l}
    name = files["entries"] if CONTROL else "MANIFEST"
    with open(os.path.join(store, name), "r+b") as f:
        data = bytearray(f.read())
        data[len(data) // 2] ^= 1
        f.seek(0)
        f.write(data)
    if c.run("inspect", store, check=False).returncode == 0:
        raise SetupFailed("inspect finds no damage")
    node.start()
    c.await_healthy()
    got = c.count(content, p, via=[node])
    time.sleep(10)
    count = next(float(l.split()[1]) for l in fetch(node.url + "/metrics")[1].splitlines() if l.startswith("hushdex_node_corruptions_total"))
    return count == 0, "%s was damaged; store discarded: %s; lookups: %s; corruptions_total: %d" % (name, "starting again" in node.tail(100), got, count)


main(test)
