#!/usr/bin/env python3
"""`group replace --wait` says "done" before the spare has copied anything, and the next replace is then accepted (O4, C2).

An operator starts three new machines and moves a group to them, one `group replace NODE --wait` after another. A spare
that is still fetching the records reports that it holds all that it owns, which is nothing. So the first command ends at once, and
the second is not refused. Two old nodes delete their shards before any new one has them. The script then loses ONE disk,
and nearly every acknowledged hash is gone.
The index is tiny, so each old node sends at 8 MB/s at most, to make the records take seconds, as a large index's would.
UNLIMITED=1 leaves that out, and may then need more than the default CONTEXTS=150000.
CONTROL=1 lets the spares catch up before the first command.
"""

import os
import re
import subprocess
import time
from rig import *

private_namespaces()


def entries(node):
    found = re.search(r"^hushdex_node_entries (\S+)", fetch(node.url + "/metrics", timeout=2)[1], re.M)
    return int(float(found.group(1))) if found else None


def scenario():
    c = Cluster().plan(member_flags=["--log-retention", "16"], cache=64, patience=90, own_gids=True).start().await_healthy()
    old = c.nodes[:]
    mine = [cid_of("mine%d" % i) for i in range(1000)]
    if not c.publish_cids("mine", mine, check=False):
        raise SetupFailed(c.last_publish)
    subprocess.run(
        [
            HUSHDEX + "-lab",
            "providers",
            "--ingest",
            c.workers[0].url,
            "--find",
            old[0].url,
            "--providers",
            "100",
            "--hashes",
            "1000000",
            "--contexts",
            os.environ.get("CONTEXTS", "150000"),
            "--duration",
            "1s",
            "--ingest-rate",
            "1000",
            "--listen",
            "127.0.0.1:%d" % c.take_port(),
        ],
        capture_output=True,
        timeout=400,
    )
    whole = entries(old[0])
    say("loaded", whole, "entries")
    if not whole or whole < 1000000:
        raise SetupFailed("the load failed")
    if os.environ.get("UNLIMITED") != "1":
        c.nft(
            "table inet slow { chain out { type filter hook output priority 0;\n"
            + "".join("tcp sport %d meta length > 1000 limit rate over 8 mbytes/second drop\n" % n.mesh_port for n in old)
            + "}\n}\n"
        )
    new = [c.add_node().start() for _ in range(3)]
    wait("the spares to be ready", lambda: all(n.ready() for n in new), 30)
    if CONTROL:
        time.sleep(20)
    if os.environ.get("SHOW_STATUS") == "1":
        say("the spares are ready; status:", c.problems())
    say("replace node-1 --wait:", c.admin("group", "replace", "node-1", "--wait").text.splitlines())
    first = entries(new[0])
    say("its successor then has", first, "entries")
    second = subprocess.Popen(
        [HUSHDEX, "group", "replace", "node-2", "--wait", "--catalog", c.catalog(), "--credentials", c.credentials],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    c.children.append(second)
    say("replace node-2 --wait:", second.stdout.readline().strip())
    end = time.time() + 60
    while entries(old[1]) and second.poll() is None and time.time() < end:
        time.sleep(0.02)
    old[2].kill()
    say("node-3 loses its disk; entries elsewhere:", {n.name: entries(n) for n in c.nodes if n is not old[2]})
    old[2].wipe()
    old[2].start()
    if wait("", lambda: c.tally(mine[:200], flags=["--timeout", "2s"])[0] == 200, 30, needed=False):
        return first < whole * 0.9, 'nothing was lost; at the first "done" the new node had %d of %d entries' % (first, whole)
    say("status:", c.problems())
    return True, '"done" came with %d of %d entries copied, and one lost disk lost acknowledged data: (found, absent, failed) = %s' % (
        first,
        whole,
        c.tally(mine[:200]),
    )


main(scenario)
