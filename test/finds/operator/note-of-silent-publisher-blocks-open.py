#!/usr/bin/env python3
"""After a reindex, `catalog open` waits for ever for a publisher that is hidden for its silence.

Trigger: the workers have --hide-after. After the backup a provider publishes once more, goes away for good, and is hidden. The operator reindexes.
Promise (O15; catalog.md): `catalog open` "ignores hidden and denied providers, and publishers that have been silent for longer than --hide-after".
Cause: Announce.recall expects the noted head. In chainShortfall only `behind` excuses a silent chain, and `unreached` does not.
CONTROL=1: the provider's last advertisement comes before the backup.
"""

from rig import *


def stop(c: Cluster) -> None:
    for p in c.procs:
        p.kill()
        if p.role != "ingest":
            shutil.rmtree(p.dir)


def reindex(c: Cluster) -> None:
    c.run("catalog", "restore", c.root + "/backup", "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex", "--nodes-stopped")
    for process in c.procs:
        process.start()


def test() -> tuple[bool, str]:
    c, gone, other = Cluster().up(), Chain(), Chain()
    for worker in c.workers:
        worker.argv += ["--poll", "1s", "--hide-after", "4s"]
        worker.kill()
        worker.start()
    server = c.serve(gone)
    for s in server, c.serve(other):
        s.chain.ad(b"first", hashes("first", 5))
        c.publish(s)
    time.sleep(2)
    c.admin("catalog", "backup", c.root + "/backup")
    if not CONTROL:
        gone.ad(b"last", hashes("last", 5))
        c.publish(server)
    server.stop()
    wait("the provider to be hidden", lambda: c.ask_worker("/providers/" + gone.id)[0] == 404, 60, 0.05)
    stop(c)
    reindex(c)
    if until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 60, 1):
        return False, "the index opens"
    wait("the provider to be hidden again", lambda: c.ask_worker("/providers/" + gone.id)[0] == 404, 0)
    return True, "the provider is hidden, and after 60 s `catalog open` says: " + c.admin("catalog", "open", check=False).stderr


main(test)
