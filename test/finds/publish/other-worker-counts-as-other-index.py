#!/usr/bin/env python3
"""A provider that turns to another worker of the same index, because its own has died, is refused as if that were another index.

Trigger: the worker at a service's ingest URL dies. The service saves a removal, and is restarted with the other worker's URL.
MODE=command does the same with `hushdex publish`, which never gets through, since no poll finds its chain. CONTROL=1 makes the removal only after the change of URL.
Promise (P2, P8, P9): a failed wait is finished by a run without --context. Only a second index needs ShareChain.
"The first change asks the new URL whether it has the chain" (docs/providers.md), and this one has it.
Cause: chain.Address (publisher/recipient.go) takes an unlisted URL only if it has the folder's very head. It never compares the name
that the index gives with those in indexes.json (audience.includes), as owedTo and the server do.
"""

from rig import *
from service import Service


def command(c: Cluster) -> tuple[bool, str]:
    def publish(worker: int, *args: str) -> subprocess.CompletedProcess:
        where = ["--ingest", c.ingest_urls[worker], "--dir", c.root + "/chain", "--listen", "127.0.0.1:%d" % (PORT + 40)]
        return c.run("publish", *where, "--timeout", "20s", *args, check=False)

    wait("the first run", lambda: publish(0, "--context", "site", "--addr", "/dns4/a.example/tcp/1", cid_of("site/0")).returncode == 0, 0)
    c[c.named("ingest")[0]].kill()
    publish(1 if CONTROL else 0, "--context", "site", "--remove")
    r = publish(1)
    return r.returncode != 0, "the run at the other worker exits with %d: %s" % (r.returncode, r.stderr[-400:])


def test() -> tuple[bool, str]:
    c = Cluster().up()
    if os.environ.get("MODE") == "command":
        return command(c)
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("add", context="site", n=5))
    c[c.named("ingest")[0]].kill()
    time.sleep(6)  # the other worker takes over
    if not CONTROL:
        s.must("remove", context="site")
    s.kill()
    s.ingest = c.ingest_urls[1]
    s.start()
    began, (code, said) = time.time(), s.call("add", context="upload", n=1)
    until(lambda: s.call("add", context="upload", n=1)[0] == 200, 75, 1)
    return code != 200, "Add gives %d %s; it fails for %.0f s" % (code, said, time.time() - began)


main(test)
