#!/usr/bin/env python3
"""A replacement that waits at the quota removes an earlier one whose entries are only postponed, and so unlists what both have.

Trigger: under skip-missing, a cache before a service answers 404 for a replacement's entries. The next replacement has the same hashes and
more, and exceeds the quota. The cache then serves the entries, and a little later the newest head.
MODE=notice: there is no skip-missing, and the second replacement's notice postpones the entries.
Promise (P5): a replacement never unlists content that the old and new versions share.
Cause: removeSpent (publisher/overridden.go) took `skipped` and `superseded` for final.
CONTROL=1: the cache never answers 404.
"""

from rig import *
from service import Service


def test() -> tuple[bool, str]:
    c = Cluster().up()
    os.environ["URL"] = "http://127.0.0.1:%d" % (PORT + 45)
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    shared, lacking, last_head, frozen = hashes("new", 5), not CONTROL, b"", False

    class Cache(QuietHandler):
        def do_GET(self) -> None:
            nonlocal last_head
            if "/batch" in self.path:
                return self.reply(404, b"")
            code, body = request(s.url + self.path)
            if "/head" in self.path and code == 200:
                last_head = body = last_head if frozen and second_head.encode() in last_head else body
            self.reply(*((404, b"") if lacking and shared[0] in body and hashes("new", 6)[5] not in body else (code or 502, body)))

    QuietServer(PORT + 45, Cache).start()
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("add", context="site", n=1))
    c.admin("provider", "quota", s.id, "--hashes", "8")
    if os.environ.get("MODE") != "notice":
        c.admin("provider", "skip-missing", s.id)
    workers = c.named("ingest")
    for name in workers:
        c[name].kill()
    first, second = (s.must("replace", context="site", label="new", n=n) for n in (5, 20))
    second_head, frozen = s.must("head"), True
    for name in workers:
        c[name].start()
    c.await_state(second, "waiting")
    wait("a verdict on the first replacement", lambda: c.state(first) in ("skipped", "superseded", "acknowledged"), 30, 0.05)
    until(lambda: s.must("head") != second_head, 10)
    lacking = False
    c.await_state(first, seconds=60)
    wait("the first replacement's content", lambda: c.found(shared, s.id) == 5, 0)
    frozen = False
    unlisted = until(lambda: c.found(shared, s.id) < 5, 15, 0.2)
    c.admin("provider", "quota", s.id, "--hashes", "100")
    code, said = s.call("wait", ad=second)
    return unlisted or code != 200, "acknowledged content was %sunlisted; with a larger quota, Wait gives %d %s" % ("" if unlisted else "never ", code, said)


main(test)
