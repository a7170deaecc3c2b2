#!/usr/bin/env python3
"""Shows that a passing failure to rename or sync the store's manifest fills the disk, and that the node then stays stuck.

For 15 s, rename fails with EIO in node-1, which has a disk of 256 MiB and 16 MiB of data. Each retry of the flush, two a
second, leaves its files behind. When renames work again the disk is full of files that only a restart deletes, so the node
can no longer log or store anything. CONTROL=1 fails the files' ftruncate for as long instead, after which the files are removed.
Needs root and strace.
"""

from kit import *

private_namespaces()


def test():
    c = planned()
    v = "node-1"
    c.loop_disk(c[v], 256)
    c.start().await_ready()
    calls = "ftruncate" if CONTROL else "rename,renameat,renameat2"
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=" + calls, "-e", "inject=%s:error=EIO" % calls, "-p", str(c[v].pid)])
    c.children.append(tracer)
    time.sleep(1)
    if tracer.poll() is not None:
        raise SetupFailed("strace cannot attach")
    publish_as(c, "p", "c", hex_hashes("c", 600000))
    time.sleep(15)
    tracer.terminate()
    tracer.wait()
    say("the disk works again")
    for i in range(3):
        publish_as(c, "p", "d%d" % i, hex_hashes("d%d" % i, 200000))
    sound = lambda: c[v].ready() and c.admin("status", check=False).returncode == 0
    time.sleep(5)
    recovered = until(sound, 60, 2)
    used = {n: int(sh("du", "-sm", c.path(n) + "/data/store").split()[0]) for n in c.named("node")}
    say("MiB in each store's folder:", used, " node-1 counts", int(c[v].metric("hushdex_node_disk_bytes")) >> 20, " /ready:", c[v].get("/ready", 2))
    return not recovered or used[v] > 2 * used["node-2"], "node-1's store takes %d MiB against its peer's %d, and the node has %srecovered" % (
        used[v],
        used["node-2"],
        "" if recovered else "not ",
    )


main(test)
