#!/usr/bin/env python3
"""After a reindex, `hushdex publish` silently takes a context back to the protocol that it had in the operator's backup.

Trigger: a provider once restored its folder, so its chain has forked. Long after, the operator takes a backup, and the provider changes a context from bitswap
to http. The operator restores with --reindex. The provider's next run, from its up-to-date folder, adds a hash to the context without --protocol.
CONTROL=1 leaves out the early fork.
Promise (O14, B2, C1): after a reindex, answers are as before plus what came since. A run without --protocol keeps the context's.
Cause: chain.Metadata (publisher/chain.go) takes an advertisement that is "unknown", and no later than the folder's Settled mark, for one that the index has finished with.
Forked never clears, so isOnlyBranch is false, and the index has the last word, although its head is an earlier advertisement of this very folder.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().up()
    folder = c.root + "/chain"
    argv = ["publish", "--ingest", c.ingest_urls[0], "--dir", folder, "--listen", "127.0.0.1:%d" % (PORT + 40)]

    def protocols() -> list[str]:
        return [p for record in c.records(hashes("site", 1))[0] for p in record["protocols"]]

    c.run(*argv, "--context", "site", "--addr", "/dns4/a.example/tcp/443/https", cid_of("site/0"))
    shutil.copytree(folder, folder + "-copy")
    c.run(*argv, "--addr", "/dns4/b.example/tcp/443/https")
    if not CONTROL:
        shutil.rmtree(folder)
        os.rename(folder + "-copy", folder)
    c.run(*argv, "--context", "site", cid_of("site/1"))

    c.admin("catalog", "backup", c.root + "/backup")
    c.run(*argv, "--context", "site", "--protocol", "http", cid_of("site/2"))
    before = protocols()
    for p in c.procs:
        p.kill()
        if p.role != "ingest":
            shutil.rmtree(p.dir)
    c.run("catalog", "restore", c.root + "/backup", "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex")
    for process in c.procs:
        process.start()
    wait("the restored catalog", lambda: "site" in c.run(*argv[:5], "--list", check=False).stdout, 70, 0.05)
    c.children.append(run := spawn([HUSHDEX, *argv, "--context", "site", cid_of("site/3")], c.root + "/run.log"))
    c.open(120, 0.05, check=True)
    code, after = run.wait(60), protocols()
    return after != before, "publish exits with %d; the context had %s, and now has %s" % (code, before, after)


main(test)
