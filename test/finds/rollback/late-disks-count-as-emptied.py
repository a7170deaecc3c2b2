#!/usr/bin/env python3
"""After a power cut, nodes whose disks give read errors for a few seconds count as emptied for good. No node answers, though nothing was lost (C11, C27).

Trigger: every process is killed and started again. The storage of two nodes is back 5 s later than their machines, and gives EIO until then.
They open their data again, which is whole. MODE=one: one node's storage is late, and another node starts only after that. All three must count as witnesses.
MODE=mount: two nodes start before their volumes are mounted. The operator notices, and restarts them on their own folders.
CONTROL=1: the same faults, but the members keep running.

Cause: a node whose store does not open reports position 0 from its placeholder. Detector.NoteReport (catalog/rollback) then logs it in
Findings.Emptied, and only a verified log clears that, so restarts do not help. Needs strace.
"""

import glob

from rig import *

MODE = os.environ.get("MODE", "two")


def start_with_read_errors(c: Cluster, node: Process) -> subprocess.Popen:
    """Starts a node whose reads of its store's files fail, until the process that this returns is ended."""
    argv = [c.program, *node.args(c.credentials, c.catalog()), "--cache-mib", "32"]
    node.child = spawn(["sh", "-c", 'sleep 1; exec "$@"', "sh", *argv], node.log)
    files = [word for path in glob.glob(node.dir + "/data/store/*") for word in ("-P", path)]
    reads = "read,pread64,preadv"
    c.children.append(
        subprocess.Popen(
            ["strace", "-f", "-qq", "-o", "/dev/null", *files, "-e", "trace=" + reads, "-e", "inject=%s:error=EIO" % reads, "-p", str(node.child.pid)]
        )
    )
    return c.children[-1]


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    p, content = Publisher(c, "provider"), hashes("content", 2000)
    p.publish("content", content)
    time.sleep(6)  # The nodes flush.
    c.stop(c.nodes if CONTROL else c.procs, signal.SIGKILL)
    late = c.nodes[: 1 if MODE == "one" else 2]
    c.start(c.members + c.workers + c.nodes[2:])
    if MODE == "mount":
        for node in late:
            os.rename(node.dir, node.dir + "-volume")
        c.start(late)
        time.sleep(6)
        c.stop(late)
        for node in late:
            node.wipe(), os.rename(node.dir + "-volume", node.dir)
        c.start(late)
    else:
        tracers = [start_with_read_errors(c, node) for node in late]
        time.sleep(6)
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
        wait("the data to open again", lambda: all("opens again" in node.tail(50) for node in late), 20)
        c.start(c.nodes[len(late) : 2])
    count = lambda: c.count(content[:50], p, flags=["--timeout", "1s"])
    if until(lambda: count() == {"found": 50}, 60, 1):
        return False, "all is found again"
    seen, problems = count(), c.status().get("problems")
    running = [process for process in c.procs if process.running()]
    c.stop(running)
    c.start(running)
    until(lambda: count() == {"found": 50}, 15, 1)
    return True, "60 s after the disks came back whole: %s; after a restart of everything: %s; status: %s" % (seen, count(), problems)


main(test)
