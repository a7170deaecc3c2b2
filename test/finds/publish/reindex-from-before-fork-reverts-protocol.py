#!/usr/bin/env python3
"""After a reindex, `hushdex publish` still takes a context back to an old protocol, if the operator's backup is from before the chain forked.

Trigger: the operator takes a backup. A provider then restores its folder, which forks its chain, and changes a context from bitswap to http.
The operator restores with --reindex. The provider's next run, from its up-to-date folder, adds a hash without --protocol.
CONTROL=1 leaves out the fork.
Promise (O14, B2, C1): after a reindex, answers are as before plus what came since. A run without --protocol keeps the context's.
Cause: chain.Metadata and correctInherited take any head that the folder lacks for newer than its Settled mark. This one is older: the folder's branch replaced it.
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
    c.admin("catalog", "backup", c.root + "/backup")
    if not CONTROL:
        shutil.rmtree(folder)
        os.rename(folder + "-copy", folder)
    c.run(*argv, "--context", "site", cid_of("site/1"))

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
    until(lambda: run.poll() is not None, 15)
    if run.poll() == 2:  # It may refuse to guess. The chain must still be served.
        c.children.append(run := spawn([HUSHDEX, *argv], c.root + "/run.log"))
    refusal = c.admin("catalog", "open", check=False)
    say(refusal.stdout, refusal.stderr)
    if refusal.returncode:  # for the fork, which the operator accepts
        c.admin("provider", "accept-rollback", os.listdir(folder + "/v1")[0], "--wait", "5s", check=False)
        wait("catalog open", lambda: c.admin("catalog", "open", "--force", check=False).returncode == 0, 60, 0.05)
    code, after = run.wait(60), protocols()
    return after != before, "publish exits with %d; the context had %s, and now has %s" % (code, before, after)


main(test)
