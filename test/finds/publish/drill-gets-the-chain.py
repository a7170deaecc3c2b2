#!/usr/bin/env python3
"""A staging index that was once made from a backup gets a provider's whole later chain, without --share-chain.

Trigger: a second cluster, on ports of its own, is restored from the first one's backup with --reindex. The provider then publishes
private content to the first, and a test to the second. CONTROL=1: the second cluster is a new one.
Promise (P8; providers.md): before a chain first goes to another index, `publish` stops unless you add --share-chain.
Cause: chain.Address (publisher/recipient.go) takes any index with a known name for the same one. The name is Lineage.Origin, which every restore keeps.
"""

from rig import *


def test() -> tuple[bool, str]:
    real, staging = Cluster().up(), Cluster().up(port=PORT + 100)
    real.back_up()
    if not CONTROL:
        for p in staging.procs:
            p.kill()
            shutil.rmtree(p.dir)
        shutil.rmtree(staging.dir + "/credentials")
        shutil.copytree(real.dir + "/credentials", staging.dir + "/credentials")
        staging.run("catalog", "restore", real.root + "/backup", "--dir", staging["catalog-1"].dir, "--accept-rollback", "--reindex", "--nodes-stopped")
        for process in staging.procs:
            process.start()
        staging.open(90, 0.05, check=True)

    def publish(c: Cluster, context: str) -> subprocess.CompletedProcess[str]:
        flags = ["--dir", real.root + "/chain", "--addr", "/dns4/a.example/tcp/1", "--timeout", "60s", "--context", context]
        return c.run("publish", "--ingest", c.ingest_urls[0], *flags, cid_of(context + "/0"), check=c is real)

    publish(real, "private")
    run = publish(staging, "test")
    say(run.stderr)
    leaked = bool(staging.records(hashes("private", 1))[0])
    return leaked, "publish exits with %d, and the second index %s what was published to the first" % (run.returncode, "lists" if leaked else "lacks")


main(test)
