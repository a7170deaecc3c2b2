#!/usr/bin/env python3
"""After a reindex, `catalog open` waits for ever for a publisher that is hidden for its silence.

Trigger: the workers have --hide-after. After the backup a provider publishes once more, goes away for good, and is hidden. The operator reindexes.
Promise (O15; catalog.md): `catalog open` "ignores hidden and denied providers, and publishers that have been silent for longer than --hide-after".
Cause: Announce.recall expects the noted head. In chainShortfall only `behind` excuses a silent chain, and `unreached` does not.
CONTROL=1: the provider's last advertisement comes before the backup.
"""

from ipni import *


def stop(c: Cluster) -> None:
    for name, p in c.procs.items():
        c.kill(name)
        if p["role"] != "ingest":
            shutil.rmtree(p["dir"])


def reindex(c: Cluster) -> None:
    c.run("catalog", "restore", c.tmp + "/backup", "--dir", c.procs["catalog-1"]["dir"], "--keep", c.dir + "/credentials/admin/orders", "--reindex", "--nodes-stopped")
    for name in c.procs:
        c.start(name)


def test() -> tuple[bool, str]:
    c, gone, other = Cluster(), Chain(), Chain()
    for name in c.named("ingest"):
        c.procs[name]["argv"] += ["--poll", "1s", "--hide-after", "4s"]
        c.kill(name)
        c.start(name)
    server = c.serve(gone)
    for s in server, c.serve(other):
        s.chain.ad(b"first", hashes("first", 5))
        c.publish(s)
    time.sleep(2)
    c.admin("catalog", "backup", c.tmp + "/backup")
    if not CONTROL:
        gone.ad(b"last", hashes("last", 5))
        c.publish(server)
    server.stop()
    need(lambda: c.ingest("/providers/" + gone.id)[0] == 404, 60, "the provider to be hidden")
    stop(c)
    reindex(c)
    if until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 60, 1):
        return False, "the index opens"
    need(lambda: c.ingest("/providers/" + gone.id)[0] == 404, 0, "the provider to be hidden again")
    return True, "the provider is hidden, and after 60 s `catalog open` says: " + c.admin("catalog", "open", check=False).stderr


main(test)
