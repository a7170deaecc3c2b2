#!/usr/bin/env python3
"""A worker that restarts late in a reindex blocks `catalog open` for ever, and `--force` then leaves an honest provider out.

Trigger: a busy provider adds and removes content while the reindex runs, for over 10,000 advertisements. Then the worker is restarted with SIGTERM.
MODE=late: nothing is restarted. A second worker, which had the chain just after the backup and was down since, is started late (catalog.md, step 4).
CONTROL=1: no restart, or with MODE=late, both workers start together.
Promises O14, O15, C11, B2: a reindex ends with answers as before plus what came since, and the index opens once everything is back.
Cause: a closed index's workers keep their old notes, and recaller.told is only in memory. Announce.recall asks state.passed, which is false once the
sweep has dropped that advertisement's row, so the chain must "reach" an advertisement far behind its head.
"""

from rig import *

LATE, MIRROR = (os.environ.get("MODE") == mode for mode in ("late", "mirror"))


def churn(chain: Chain, label: str, pairs: int) -> None:
    for i in range(pairs):
        name = "%s-%d" % (label, i)
        chain.ad(name.encode(), hashes(name, 1))
        chain.ad(name.encode(), remove=True)


def test() -> tuple[bool, str]:
    c, chain, kept = Cluster().up(), Chain(), hashes("kept", 50)
    worker, *others = c.named("ingest")

    def publish() -> None:
        server.frozen_head = chain.signed_head()
        c.announce(server)
        c.await_state(chain.head, seconds=120)
        if MIRROR and not CONTROL:
            mirror.head = chain.head
            c.announce(mirror_server)

    for name in others:
        c[name].kill()
    server, mirror = c.serve(chain), Chain()
    mirror.blocks, mirror_server = chain.blocks, c.serve(mirror)
    mirror_server.hook = lambda *_: time.sleep(1)  # It is further away.
    if MIRROR and not CONTROL:
        c.admin("provider", "allow-publisher", chain.id, mirror.id)
    chain.ad(b"kept", kept)
    churn(chain, "before", 600)
    publish()
    c.admin("catalog", "backup", c.root + "/backup")
    churn(chain, "after", 5)
    publish()
    noted = chain.head
    time.sleep(3)
    if LATE:
        c[worker].kill()
        c[others[0]].start()
        churn(chain, "busy", 6000)
        publish()
        time.sleep(3)
    for p in c.procs:
        p.kill()
        if p.role != "ingest":
            shutil.rmtree(p.dir)
    c.run("catalog", "restore", c.root + "/backup", "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex", "--nodes-stopped")
    for name in c.named():
        if name != worker or CONTROL or not LATE:
            c[name].start()
    if not LATE:
        churn(chain, "busy", 6000)
    publish()
    say("the chain has caught up")
    for i in range(20):  # A sweep is due a minute after an eighth of the rows have changed.
        if c.state(noted) != "acknowledged":
            break
        time.sleep(8)
        churn(chain, "more-%d" % i, 700)
        publish()
    say("the noted head is now", c.state(noted))
    if not CONTROL and not MIRROR:
        c[worker].signal(signal.SIGTERM)
        wait("the worker to stop", lambda: not c[worker].running(), 20, 0.05)
        c[worker].start()
    time.sleep(5)
    churn(chain, "last", 1)
    publish()
    if until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 30, 1):
        return c.found(kept, chain.id) < 50, "`catalog open` succeeds, and %d of 50 hashes are found" % c.found(kept, chain.id)
    refusal = c.admin("catalog", "open", check=False).stdout
    say(c.admin("catalog", "open", "--force").stdout)
    time.sleep(5)
    return True, "`catalog open` refuses: %s After --force, %d of 50 hashes are found" % (refusal, c.found(kept, chain.id))


main(test)
