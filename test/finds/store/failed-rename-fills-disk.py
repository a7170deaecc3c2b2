#!/usr/bin/env python3
"""Shows that a passing failure to rename or sync the store's manifest fills the disk, and that the node then stays stuck.

For 15 s, rename fails with EIO in node-1, which has a disk of 256 MiB and 16 MiB of data. Each retry of the flush, two a
second, leaves its files behind. When renames work again the disk is full of files that only a restart deletes, so the node
can no longer log or store anything. CONTROL=1 fails the files' ftruncate for as long instead, after which the files are removed.
Needs root and strace.
"""

from hx import *

private_namespaces()


def test(c):
    v = "node-1"
    c.disk(v, 256)
    c.up()
    calls = "ftruncate" if CONTROL else "rename,renameat,renameat2"
    tracer = subprocess.Popen(
        ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=" + calls, "-e", "inject=%s:error=EIO" % calls, "-p", str(c.procs[v].pid)]
    )
    c.extra.append(tracer)
    time.sleep(1)
    if tracer.poll() is not None:
        raise SetupFailed("strace cannot attach")
    c.must_publish("p", "c", hashes("c", 600000))
    time.sleep(15)
    tracer.terminate()
    tracer.wait()
    say("the disk works again")
    for i in range(3):
        c.must_publish("p", "d%d" % i, hashes("d%d" % i, 200000))
    sound = lambda: c.ready(v) and c.admin("status")[0] == 0
    time.sleep(5)
    recovered = until(sound, 60, 2)
    used = {n: int(sh("du", "-sm", c.dir(n) + "/data/store").split()[0]) for n in c.nodes}
    say("MiB in each store's folder:", used, " node-1 counts", int(c.metric(v, "hushdex_node_disk_bytes")) >> 20, " /ready:", c.get(v, "/ready"))
    return not recovered or used[v] > 2 * used["node-2"], "node-1's store takes %d MiB against its peer's %d, and the node has %srecovered" % (
        used[v],
        used["node-2"],
        "" if recovered else "not ",
    )


main(test)
