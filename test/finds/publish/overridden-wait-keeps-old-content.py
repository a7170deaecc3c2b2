#!/usr/bin/env python3
"""Wait returns nil for a replacement, and the content that it replaced stays listed.

Trigger: a replacement waits in its second stage, at the provider's quota. The service replaces that context again with less, adds to it, and replaces it a third time,
with more than the quota allows. Its chain is out of the index's reach meanwhile. It then waits for the second replacement. CONTROL=1 leaves out the addition.
Promise (P10, B4): "Wait returns once the new content is listed and the old is gone" (docs/providers.md).
Cause: the third replacement removes the target on account of the first (drafts, in publisher/replace.go), and then the second's temporary context.
waitForReplacement (publisher/wait.go) takes those for the second's own stages. The first's temporary context still holds the old content.
"""

from rig import *
from service import Service


def test() -> tuple[bool, str]:
    c, old = Cluster().up(), hashes("first", 30)
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    reachable = threading.Event()

    class Proxy(QuietHandler):
        def do_GET(self) -> None:
            reachable.wait()
            code, body = request(s.url + self.path)
            self.reply(code or 502, body)

    QuietServer(PORT + 50, Proxy).start()
    os.environ["URL"] = "http://127.0.0.1:%d" % (PORT + 50)
    reachable.set()
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("add", context="site", n=5))
    c.admin("provider", "quota", s.id, "--hashes", "50")
    c.await_state(s.must("replace", context="site", label="first", n=30))
    wait("the second stage to wait", lambda: c.worker_json("/sync/status/" + s.id).get("State") == "waiting", 20, 0.05)
    reachable.clear()
    second = s.must("replace", context="site", label="second", n=5)
    if not CONTROL:
        s.must("add", context="site", n=1)
    s.must("replace", context="site", label="third", n=100)
    reachable.set()
    code, said = s.call("wait", ad=second, timeout="20s")
    if code == 200:
        until(lambda: not c.found(old, s.id), 62, 1)
    left = c.found(old, s.id)
    return code == 200 and left > 0, "Wait gives %d %s; %d of the 30 replaced hashes are listed" % (code, said[:100], left)


main(test)
