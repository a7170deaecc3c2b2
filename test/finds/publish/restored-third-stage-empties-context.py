#!/usr/bin/env python3
"""A restored folder finishes a replacement, and so removes the only copy of content that every version of the context has. It exits with 0.

Trigger: `--replace` times out in its second stage, and the folder is backed up. The next `--replace` empties the target again, as it does while the first temporary
context holds the content, and waits at the quota. The folder is lost and restored. CONTROL=1 keeps the folder.
Promise (P5, P7, P2): content in both old and new stays listed, a copy may be made during a run, and exit 0 means that lookups show all that was advertised.
Cause: appendStages (publisher/settle.go) takes "acknowledged" for the second stage to mean that the target holds it. The index says so of a removed
advertisement too, until it has seen the fork, and the third stage is that fork. Nothing asks whether the target is listed.

MODE=replace: the backup is from the first stage, and the lost branch waits in the second. The restored folder replaces again. drafts (publisher/replace.go)
removes the first temporary context at once, since the folder has not emptied the target. All is unlisted until the new content gets in.
MODE=repeat: the backup is from a first stage whose content was advertised twice, and the lost branch added an upload. stopLacking (publisher/lacking.go) counts
those entries twice, and the index once, so the upload goes unnoticed. Here CONTROL=1 restores the folder too, and leaves out the repeat.
"""

from rig import *

REPEAT, REPLACE = (os.environ.get("MODE") == mode for mode in ("repeat", "replace"))


def test() -> tuple[bool, str]:
    c = Cluster().up()
    folder, address = c.root + "/chain", "127.0.0.1:%d" % (PORT + 40)
    argv = ["publish", "--ingest", c.ingest_urls[0], "--dir", folder, "--url", "http://" + address]

    def serve() -> subprocess.Popen:
        c.children.append(subprocess.Popen([HUSHDEX, *argv, "--listen", address, "--serve"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        c.children[-1].stdout.readline()
        return c.children[-1]

    def site(n: int) -> list[str]:
        return ["--context", "site", *[cid_of("site/%d" % i) for i in range(n)]]

    def times_out(timeout: str, *args: str) -> None:
        wait("the run to time out", lambda: "The advertisement is saved" in c.run(*argv, "--timeout", timeout, *args, check=False).stderr, 0)

    def head() -> str:
        return open("%s/v1/%s/head" % (folder, provider)).read().strip()

    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "2s")
    wait("the worker", lambda: request(c.ingest_urls[0] + "/ready")[0] == 200, 30, 0.05)
    c.admin("provider", "quota", "--hashes", "80")
    c.run(*argv, "--listen", address, "--addr", "/dns4/a.example/tcp/1", *site(5))
    provider, server = os.listdir(folder + "/v1")[0], serve()
    if REPEAT:
        times_out("1ms", "--replace", *site(10))
        if not CONTROL:
            times_out("1ms", *site(10))
        shutil.copytree(folder, folder + ".backup")
        times_out("1ms", "--context", "site", cid_of("upload/0"))
        c.await_state(head())
    elif REPLACE:
        times_out("1ms", "--replace", *site(50))
        shutil.copytree(folder, folder + ".backup")
        times_out("4s")
    else:
        times_out("4s", "--replace", *site(50))
        c.admin("provider", "quota", "--hashes", "120")
        c.await_state(head())
        shutil.copytree(folder, folder + ".backup")
        times_out("4s", "--replace", *site(100))
    kept = hashes("upload", 1) if REPEAT else hashes("site", 5)
    wait("the content to be listed", lambda: c.found(kept, provider) == len(kept), 0)
    server.kill()
    server.wait()
    if REPEAT or not CONTROL:
        shutil.rmtree(folder)
        os.rename(folder + ".backup", folder)
    if not REPLACE:
        c.admin("provider", "quota", "--hashes", "1000")
    r = c.run(*argv, "--listen", address, "--timeout", "15s", *["--replace", *site(100)] * REPLACE, check=False)
    say(r.stderr)
    found = c.found(kept, provider)
    return found < len(kept), "publish exits with %d, and %d of %d hashes that no change withdrew are listed" % (r.returncode, found, len(kept))


main(test)
