#!/usr/bin/env python3
"""After a reindex, `catalog open` waits for ever for an advertisement that was never applied, and `--force` hides the provider.

Trigger: after the backup, a provider publishes two advertisements, and the second has entries that it cannot serve. The chain waits. The provider
replaces that one, and all is acknowledged. Meanwhile one worker was down for some seconds, so another read the correction. Later the operator reindexes.
Promise (O14, O15): answers are as before, and `catalog open` refuses only until the chains are at their heads.
Cause: chainNotes.Note keeps Progress.Head, the head that the chain was heading for, and not what it had applied. A worker that lost the chain keeps
that note, and Announce.recall expects the chain to pass it again.
CONTROL=1 stops no worker.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, chains, content = Cluster().up(), [Chain() for _ in range(8)], hashes("content", 5)
    servers = [c.serve(chain) for chain in chains]
    for s in servers:
        s.chain.ad(b"first", content)
        c.publish(s)
    backup = c.root + "/backup"
    c.admin("catalog", "backup", backup)
    good = [chain.ad(b"second", hashes("second", 5)) for chain in chains]
    for s in servers:
        s.missing.add(str(s.chain.entries_of[s.chain.ad(b"broken", hashes("broken", 5))]))
        c.announce(s)
    for ad in good:
        c.await_state(ad)
    time.sleep(2)
    worker = c.named("ingest")[0]
    if not CONTROL:
        c[worker].kill()
    for s, ad in zip(servers, good):
        s.chain.head = ad
        s.chain.ad(b"corrected", hashes("corrected", 5))
        c.publish(s)
    if not CONTROL:
        c[worker].start()
    time.sleep(6)
    for p in c.procs:
        p.kill()
        if p.role != "ingest":
            shutil.rmtree(p.dir)
    c.run("catalog", "restore", backup, "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex", "--nodes-stopped")
    for process in c.procs:
        process.start()
    if until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 70, 1):
        return False, "the index opens, with %d of 8 providers" % len(c.records(content)[0])
    refusal = c.admin("catalog", "open", check=False)
    say(refusal.stdout, refusal.stderr)
    c.admin("catalog", "open", "--force")
    time.sleep(3)
    return True, "`catalog open` refuses for 70 s, and after --force %d of 8 providers are listed" % len(c.records(content)[0])


main(test)
