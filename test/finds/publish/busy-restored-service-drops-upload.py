#!/usr/bin/env python3
"""A restored service that keeps getting uploads finishes a replacement, and silently removes an acknowledged upload that its folder lacks.

Trigger: the folder is copied in a replacement's first stage. One more upload is acknowledged, and the folder is lost and restored.
The service then adds RATE (20) uploads a second to that context. CONTROL=1: it adds them to another context.
Promise (B1, P7; docs/providers.md): a copy that "lacks content that was added to the context meanwhile ... removes nothing".
Cause: safeStage (publisher/lacking.go) compares the index's count with countGiven, which also counts additions that the index has yet to read.
"""

from rig import *
from service import Service

RATE = float(os.environ.get("RATE", "20"))


def test() -> tuple[bool, str]:
    c = Cluster().up()
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    argv = ["publish", "--ingest", s.ingest, "--dir", s.dir, "--url", s.url]
    site = ["--context", "site", "--protocol", "bitswap"]
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("add", context="site", n=5))
    s.kill()
    # --serve finishes no replacement, which holds the first stage open as a large one would.
    server = subprocess.Popen([HUSHDEX, *argv, "--listen", s.url[7:], "--serve"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    c.children.append(server)
    server.stdout.readline()
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "2s")
    wait("the worker", lambda: request(s.ingest + "/ready")[0] == 200, 30, 0.05)
    c.run(*argv, *site, "--timeout", "1ms", "--replace", cid_of("new/0"), check=False)
    shutil.copytree(s.dir, s.dir + ".backup")
    c.run(*argv, *site, "--timeout", "1ms", cid_of("upload/0"), check=False)
    c.await_state(open("%s/v1/%s/head" % (s.dir, s.id)).read().strip())
    wait("the upload", lambda: c.found(hashes("upload", 1), s.id), 0)
    server.kill()
    server.wait()
    shutil.rmtree(s.dir)
    os.rename(s.dir + ".backup", s.dir)
    s.start()
    for i in range(int(10 * RATE)):
        ad = s.must("add", context="other" if CONTROL else "site", n=6 + i)
        time.sleep(1 / RATE)
    s.must("wait", ad=ad)
    time.sleep(3)
    found = c.found(hashes("upload", 1), s.id)
    return not found, "%d of 1 acknowledged upload is listed; the service's log: %r" % (found, s.log()[-250:])


main(test)
