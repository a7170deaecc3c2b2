#!/usr/bin/env python3
"""A loss that the operator has accepted blocks each later reindex, even one from a fresh backup, and `--force` hides the provider again.

Trigger: a provider loses its newest advertisement, and the index is reindexed from a backup before that. The operator gives `provider accept-rollback`,
and opens the index. Later a new backup is taken, and reindexed at once.
Promise (O14, O15): a reindex keeps every earlier decision, and answers are as before.
Cause: chainNote.lostBy compares a note with its own cluster's position, so it is true in all later clusters. Only a step after the opening replaces the note.
CONTROL=1: the provider publishes once after the opening.
"""

from rig import *


def reindex(c: Cluster, backup: str) -> None:
    for p in c.procs:
        p.kill()
        if p.role != "ingest":
            shutil.rmtree(p.dir)
    c.run("catalog", "restore", backup, "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex", "--nodes-stopped")
    for process in c.procs:
        process.start()


def refusal(c: Cluster) -> str:
    r = c.admin("catalog", "open", check=False)
    return r.stdout + r.stderr if r.returncode else ""


def test() -> tuple[bool, str]:
    c, chain, content = Cluster().up(), Chain(), hashes("content", 5)
    server, kept = c.serve(chain), chain.ad(b"first", content)
    c.publish(server)
    c.admin("catalog", "backup", c.root + "/first")
    chain.ad(b"lost", hashes("lost", 5))
    c.publish(server)
    time.sleep(3)
    chain.head = kept
    reindex(c, c.root + "/first")
    wait("the refusal", lambda: chain.id in refusal(c), 60, 0.05)
    time.sleep(8)
    say(refusal(c))
    c.admin("provider", "accept-rollback", chain.id)
    c.admin("catalog", "open", "--force")
    wait("the provider's content", lambda: c.found(content, chain.id) == 5, 30, 0.05)
    if CONTROL:
        chain.ad(b"later", hashes("later", 5))
        c.publish(server)
    time.sleep(5)
    c.admin("catalog", "backup", c.root + "/second")
    reindex(c, c.root + "/second")
    if until(lambda: not refusal(c), 70, 1):
        return False, "the second reindex opens"
    say(refusal(c))
    c.admin("catalog", "open", "--force")
    time.sleep(3)
    return True, "`catalog open` refuses the second reindex for 70 s, and after --force %d of 5 hashes are listed" % c.found(content, chain.id)


main(test)
