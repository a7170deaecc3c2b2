#!/usr/bin/env python3
"""An interrupted `catalog restore` leaves a folder that a second run calls "a catalog", and that a member takes for empty.

The restore is ended by SIGHUP, as when its terminal is lost. Run again, it says that the folder "already holds a
catalog". With steps 3 to 5 of docs/catalog.md the members then found a new, empty index: `catalog open` succeeds,
status says Healthy, and all content reads as "nobody has it". HOW=wrong-dir gives a whole restore another --dir
than the member's, with the same end. CONTROL=1 leaves out the signal."""

from rig import *
import glob


def test():
    c = Cluster().plan(worker_flags=[]).start().await_healthy()
    p = Publisher(c, "provider")
    c.admin("provider", "allow", p.id, quiet=True)
    content = hashes("a", 1000)
    p.publish("a", content)
    c.admin("content", "deny", "-", stdin="\n".join(cids_of(hashes("denied", 100000))), quiet=True)  # so that the restore takes a moment
    c.admin("catalog", "backup", c.path("backup"))
    c.stop(c.nodes)
    c.stop(c.members)
    for process in c.nodes + c.members:
        process.wipe()
    wrong_dir = os.environ.get("HOW") == "wrong-dir"
    folder = c.members[0].dir + ("-typo" if wrong_dir else "")
    command = ["catalog", "restore", c.path("backup"), "--dir", folder, "--keep", c.orders(), "--reindex"]
    first = subprocess.Popen([c.program, *command], stderr=subprocess.DEVNULL, preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL))
    c.children.append(first)
    if not CONTROL and not wrong_dir:
        wait("the restore to begin", lambda: glob.glob(folder + "/*/*"), 30, 0.002)
        first.send_signal(signal.SIGHUP)
    say("the first restore ended with", first.wait())
    again = c.run(*command, check=False)
    say("the second ->", again.returncode, again.stderr.strip().replace(c.root + "/", ""))
    if again.returncode and "already holds a catalog" not in again.stderr:
        return False, "the second run does not claim that the folder holds a catalog"
    c.start()
    if not c.open(30):
        return False, "catalog open refuses, so nothing is answered wrongly"
    c.await_healthy()
    time.sleep(3)
    got = c.count(content, p)
    denials = len(c.admin("content", "list", quiet=True).stdout.splitlines()) - 1
    return "absent" in got, "open and Healthy; 1000 acknowledged hashes: %s; denials left: %d of 100000" % (got, denials)


main(test)
