#!/usr/bin/env python3
"""A node whose disk has died altogether is never replaced by the waiting spare. Its group stays at two copies (O24, C11).

Trigger: one node's disk gives EIO for every read and write, as a dead drive does, while a provider publishes. A spare of that zone is up.
--replace-after is 40 s here, and 10 min by default. MODE=hung: the disk answers nothing at all.
CONTROL=1: the disk fails only writes. The node is replaced on time.

Promise: "A spare automatically replaces a node that is dead, or whose disk refuses writes although it has room" (docs/operations.md).

Cause: after 15 s of read errors the node tries to empty its folder. That fails, and Replica.loadDisk now falls back to disk.Reopen, which gives a
placeholder in memory. The placeholder reports without WritesFail, so Table.Outage (catalog/session) starts from 0 again, for ever.
Needs root, bindfs and strace.
"""

from rig import *

MODE, REPLACE_AFTER = os.environ.get("MODE", "dead"), 40
WRITES = "pwrite64,fsync,fdatasync,mkdir,rename,unlink,rmdir"
READS = "pread64,openat,newfstatat,getdents64"


def test() -> tuple[bool, str]:
    c = Cluster().plan(member_flags=["--replace-after", "%ds" % REPLACE_AFTER])
    victim = c.nodes[0]
    os.mkdir(victim.dir), os.mkdir(c.path("platter"))
    c.children.append(disk := subprocess.Popen(["bindfs", "-f", c.path("platter"), victim.dir]))
    wait("the mount", lambda: os.path.ismount(victim.dir))
    try:
        c.start().await_healthy()
        spare, p = c.start_spares(1)[0], Publisher(c, "provider")
        p.publish("content", hashes("content", 20000))
        time.sleep(6)  # The nodes flush.
        calls = WRITES if CONTROL else WRITES + "," + READS
        if MODE == "hung" and not CONTROL:
            disk.send_signal(signal.SIGSTOP)
        else:
            c.children.insert(
                0,
                subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=" + calls, "-e", "inject=%s:error=EIO" % calls, "-p", str(disk.pid)]),
            )
        began = time.time()

        def replaced() -> bool:
            p.publish(name := str(time.time()), hashes(name, 50))
            return spare.name in [n["name"] for n in c.status()["map"]["groups"][0]["nodes"]]

        if until(replaced, 3.5 * REPLACE_AFTER, 1):
            return False, "the spare has the place after %.0f s" % (time.time() - began)
        say(victim.tail(8))
        return True, "after %.0f s, with --replace-after %d s, the spare has no place; status: %s" % (
            time.time() - began,
            REPLACE_AFTER,
            c.status().get("problems"),
        )
    finally:
        disk.kill()
        subprocess.run(["umount", "-l", victim.dir])


private_namespaces()
main(test)
