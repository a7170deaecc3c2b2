#!/usr/bin/env python3
"""Replacements that a service saves while the workers are down must unlist nothing that they share, and the last must get past the quota.

Trigger: the context has 5 hashes. It is replaced 12 times by N (1,000) hashes and a few more, and the quota fits 3.5 times that.
With N=100000 the index takes a part of those that do not fit. CONTROL=1 leaves the workers running, and waits for each replacement.
Promise (P5, P10): content in both the old and the new stays listed throughout, and Wait returns once the new content is listed.
Risk: each keeps the temporary context of the one before, so the last waits for ever unless makeRoom (publisher/overridden.go) frees it.
"""

from rig import *
from service import Service

N = int(os.environ.get("N", "1000"))


def test() -> tuple[bool, str]:
    c = Cluster().up()
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    s.start()
    c.children.append(s)
    old, shared = hashes("site", 5), hashes("new", 5)
    s.must("wait", ad=s.must("add", context="site", n=5))
    c.admin("provider", "quota", s.id, "--hashes", str(N * 7 // 2))
    workers = [] if CONTROL else c.named("ingest")
    for name in workers:
        c[name].kill()
    for i in range(12):
        last = s.must("replace", context="site", label="new", n=N + i)
        if CONTROL:
            s.must("wait", ad=last)
    counts: list[int] = []
    done = threading.Event()

    def read() -> None:
        while not done.is_set():
            counts.append(c.found(shared, s.id))

    reader = threading.Thread(target=read)
    reader.start()
    for name in workers:
        c[name].start()
    code, said = s.call("wait", ad=last, timeout="120s")
    done.set()
    reader.join()
    dips = sum(now < before for before, now in zip(counts, counts[1:]))
    held = [x["Hashes"] for x in c.worker_json("/providers/%s/contexts" % s.id)["Contexts"]]
    seen = "Wait gives %d %s; shared content was unlisted %d times in %d looks; %d old hashes are listed, and the contexts hold %s"
    left = c.found(old, s.id)
    return code != 200 or dips > 0 or left > 0 or held != [N + 11], seen % (code, said[:200], dips, len(counts), left, held)


main(test)
