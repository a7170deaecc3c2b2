#!/usr/bin/env python3
"""publish says that a stray stays "until you --replace or --remove the context that it was for", and then refuses that --remove.

Trigger: the folder is copied before a context exists. That context's replacement waits at the quota in its second stage. The folder is restored.
CONTROL=1 copies the folder once the context exists.
Promise (P7; docs/providers.md): "That stays until you replace or remove your context."
Cause: publishFlags.metadata (cmd/hushdex/advertise.go) looks for the context in the chain and at the index, and not for its temporary contexts.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().up()
    folder = c.root + "/chain"
    argv = ["publish", "--ingest", c.ingest_urls[0], "--dir", folder, "--listen", "127.0.0.1:%d" % (PORT + 40)]
    c.admin("provider", "quota", "--hashes", "80")
    c.run(*argv, "--addr", "/dns4/a.example/tcp/1", "--context", "site" if CONTROL else "other", cid_of("other/0"))
    provider = os.listdir(folder + "/v1")[0]
    shutil.copytree(folder, folder + ".backup")
    c.run(*argv, "--context", "site", cid_of("site/0"))
    c.run(*argv, "--context", "site", "--timeout", "6s", "--replace", *[cid_of("site/%d" % i) for i in range(50)], check=False)
    shutil.rmtree(folder)
    os.rename(folder + ".backup", folder)
    say(c.run(*argv, "--context", "other", cid_of("other/1")).stderr)
    r = c.run(*argv, "--context", "site", "--remove", check=False)
    found = c.found(hashes("site", 50), provider)
    return found > 0, "--remove exits with %d, and %d of 50 hashes are listed: %s" % (r.returncode, found, r.stderr[-190:])


main(test)
