#!/usr/bin/env python3
# Shows what a provider gets from a backup of its `publish --dir` that was taken (here by tar) while a run added to it:
# the copy has the new `head` and not its block. `publish --serve` on the copy says "Acknowledged" and serves it, no run
# can add or remove content, and an index that reads the chain again cannot get any of it, although all older blocks are there.
# CONTROL=1 lets tar finish before the run.
from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    folder, port, content = c.path("chain"), c.take_port(), hashes("content", 30000)
    common = ["publish", "--ingest", c.running_worker().url, "--dir", folder, "--timeout", "15s"]

    def publish(*flags, multihashes=()):
        r = c.run(*common, "--listen", "127.0.0.1:%d" % port, *flags, stdin="\n".join(cids_of(multihashes)), check=False)
        say("$ hushdex publish", *flags, "-> exit", r.returncode, (r.stdout + r.stderr).replace(c.root + "/", "").replace("\n", " | "))
        return r

    provider = publish("--context", "old", "--addr", "/dns4/example.org/tcp/4001", "-", multihashes=content).stderr.split("Provider ")[1].split(",")[0]
    tar = subprocess.Popen(["tar", "--sort=name", "-C", c.root, "-cf", "-", "chain"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    c.children.append(tar)
    archive = tar.stdout.read(-1 if CONTROL else 100000)  # the backup's medium is slow
    publish("--context", "new", "-", multihashes=hashes("new", 10))
    archive += tar.stdout.read()
    shutil.rmtree(folder)
    subprocess.run(["tar", "-C", c.root, "-xf", "-"], input=archive, check=True)

    add = publish("--context", "next", "-", multihashes=hashes("next", 10))
    remove = publish("--context", "new", "--remove")
    serve = subprocess.Popen([HUSHDEX, *common, "--listen", "127.0.0.1:%d" % port, "--serve"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    c.children.append(serve)
    say("publish --serve says:", serve.stdout.readline().strip())
    rebuilt = c.admin("provider", "reset", "--forget", provider, check=False).returncode == 0
    end, found = time.time() + 20, 0
    while time.time() < end and found < 100:
        time.sleep(1)
        found = sum(answer == {provider} for answer in c.providers_of(content[:100]))
    c.admin("provider", "list")
    return (
        add.returncode or remove.returncode or not rebuilt or found < 100,
        "on the restored folder an addition exits %d and a removal %d; read again, the chain gives %d of 100 hashes from before the backup"
        % (add.returncode, remove.returncode, found),
    )


main(test)
