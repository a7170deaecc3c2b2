#!/usr/bin/env python3
"""Lookups get 503 for a moment after `catalog restore --archive`, although the nodes outlast the catalog.

Each node is asked 50 times a second, with no retry. The catalog is lost just after an acknowledgement. CONTROL=1: 3 s later.
MODE=busy has two groups, and the provider goes on advertising while the catalog is lost.
"""

import urllib.error
import urllib.request

from rig import *

BUSY = os.environ.get("MODE") == "busy"


def test() -> tuple[bool, str]:
    c = Cluster().plan(nodes=6 if BUSY else 3)
    archive = ["--archive", "file://" + c.path("archive")]
    for process in c.members + c.nodes:
        process.flags += archive
    p, done, failures = Publisher(c.start().await_healthy(), "p"), threading.Event(), []
    wait("a panel", lambda: "would outlast" in c.admin("status", quiet=True, check=False).stdout)

    def read(url: str) -> None:
        while not done.wait(0.02):
            try:
                urllib.request.urlopen(url + "/hushdex/v1/lookup", b"\1\1\x0c\0\0", 5).read()
            except urllib.error.HTTPError as e:
                failures.append((time.time(), e.code))

    p.publish("a", hashes("a", 20))
    time.sleep(3 if CONTROL else 0)
    readers = [threading.Thread(target=read, args=[node.url], daemon=True) for node in c.nodes]
    for reader in readers:
        reader.start()
    for i in range(50 if BUSY else 0):
        p.add("busy %d" % i, hashes("busy %d" % i, 2000))
        p.announce()
    c.stop(c.members, signal.SIGKILL)
    for member in c.members:
        member.wipe()
    if (r := c.run("catalog", "restore", *archive, "--dir", c.members[0].dir, "--credentials", c.credentials, check=False)).returncode:
        raise SetupFailed(r.stderr)
    started = time.time()
    c.start().await_healthy()
    p.publish("b", hashes("b", 20))
    time.sleep(2)
    done.set()
    for reader in readers:
        reader.join()
    ends = [("%.2f s after the start" % (at - started), code) for at, code in failures[:1] + failures[-1:]]
    return bool(failures), "%d lookups failed: %s" % (len(failures), ends)


main(test)
