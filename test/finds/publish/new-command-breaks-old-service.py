#!/usr/bin/env python3
"""One run of the new `hushdex publish` stops a service that was built with 949f21bb's package, for good.

Trigger: a service has saved over 64 advertisements. Its owner installs the new program, and publishes one CID into the service's folder, at the same --url.
Promise (O29, P9; providers.md): released clients keep working, and "`hushdex publish --dir` may use the same folder at the same time".
Cause: Store.makeRoom (publisher/internal/pack/store.go) closes the pack of format 1 and starts one of format 2, without asking or saying so. The service can then
neither serve its head, nor save a change, nor start again. Its error says that the packs are lost, and advises a new chain. No document mentions it.
A refusal that changes nothing holds. Needs OLD_BIN_949F21B, with that release's source. CONTROL=1 runs the old command.
"""

from rig import *
from service import Service


def test() -> tuple[bool, str]:
    c = Cluster().up()
    os.environ["SRC"] = old = os.environ["OLD_BIN_949F21B"]
    s = Service(c.root, c.ingest_urls[0], PORT + 40)
    s.start()
    c.children.append(s)
    s.must("many", context="early", n=100)
    s.must("wait", ad=s.must("head"))
    argv = ["publish", "--ingest", s.ingest, "--dir", s.dir, "--url", s.url, "--timeout", "15s", "--context", "by-hand", cid_of("by hand")]
    run = subprocess.run([old + "/hushdex" if CONTROL else HUSHDEX, *argv], capture_output=True, text=True)
    say(run.stderr)
    code, text = s.call("add", context="later", n=5)
    s.kill()
    starts = s.start(needed=False)
    return code != 200 or not starts, "publish exits %d; the service %s again; its Add gave %d %s" % (
        run.returncode,
        "starts" if starts else "cannot start",
        code,
        text,
    )


main(test)
