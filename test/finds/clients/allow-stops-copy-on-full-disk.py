"""A copy whose disk is full refuses every lookup from the moment that one hash is allowed again.

Trigger: the hash is denied when the copy's base is written. Another program fills the copy's disk, and then comes `content allow`.
Promise: docs/copy.md, if "its disk is full", the copy "follows in memory for 32 MiB", and after an allow it "answers as of just before that for up to 54 s".
7273c2bc goes on answering for all other slots.
Cause: localcopy/data.go, show, calls lose, whose drop is a flush. That fails, and ends the session, which hides the view and forgets what was in memory.
The control allows nothing.
"""

from rig import *

private_namespaces()


def test() -> tuple[bool, str]:
    c, chain, cids = Cluster().plan().start().await_healthy(), Chain(), cids_of(hashes("site", 101))
    chain.ad(b"site", hashes("site", 100000))
    c.publish(c.serve(chain))
    c.admin("content", "deny", cids[0])
    exporter = c.add("export").start()
    c.mount(c.path("disk"), "-t", "tmpfs", "-o", "size=80m", "tmpfs")
    url = "http://127.0.0.1:%d" % c.take_port()
    c.background([HUSHDEX, "copy", "--from", exporter.url, "--dir", c.path("disk", "copy"), "--listen", url[7:], "--cache-mib", "16"], "copy.log")
    wait("the copy", lambda: fetch(url + "/ready")[0] == 200)
    sh("dd", "if=/dev/zero", "of=" + c.path("disk", "other"), "bs=4k", check=False)
    if not CONTROL:
        c.admin("content", "allow", cids[0])
    time.sleep(8)
    lines = c.run("find", "--json", "--index", url, *cids[1:], check=False, may_hang=True, timeout=5).stdout.splitlines()
    found = sum(bool(json.loads(line).get("records")) for line in lines)
    return found < 50, "8 s later, %d of 100 other lookups are answered; /ready: %s" % (found, fetch(url + "/ready")[1].strip())


main(test)
