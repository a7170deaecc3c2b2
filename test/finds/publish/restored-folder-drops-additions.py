#!/usr/bin/env python3
"""A folder that is restored from during a replacement finishes it, and drops content that was acknowledged meanwhile.

Trigger: a replacement times out after its first stage, since a proxy refuses the list of temporary contexts. The folder is backed up.
A CID is added to the context, and is found. The backup is restored, and a run continues the replacement.
Promise (P5, P7): what the other chain published stays listed.
Cause: the second stage removes the context, and adds again only what the folder has.

MODE=fork also publishes another context in that run. CONTROL=1 takes the backup after the addition, and the replacement must then end.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, refusing = Cluster().up(), threading.Event()

    class Proxy(QuietHandler):
        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length") or 0))
            if refusing.is_set() and self.path.endswith("from=" + b"replacing-".hex()):
                return self.reply(503, b"", {})
            worker = http.client.HTTPConnection(c.ingest_urls[0].removeprefix("http://"))
            worker.request(self.command, self.path, body, dict(self.headers))
            r = worker.getresponse()
            self.reply(r.status, r.read(), {k: v for k, v in r.getheaders() if k.startswith("Hushdex")})

        do_GET = do_PUT = do_POST = forward

    QuietServer(PORT + 50, Proxy).start()
    folder, backup = c.root + "/chain", c.root + "/backup"

    def publish(timeout: str, *args: str) -> subprocess.CompletedProcess[str]:
        return c.run("publish", "--ingest", "http://127.0.0.1:%d" % (PORT + 50), "--dir", folder, "--timeout", timeout, *args, check=False)

    site = hashes("site", 3)
    old, new, added = (str(Cid(b"\x01\x55" + h)) for h in site)
    publish("30s", "--context", "site", "--addr", "/dns4/a.example/tcp/443/https", old)
    refusing.set()
    publish("5s", "--context", "site", "--replace", new)
    shutil.copytree(folder, backup)
    publish("5s", "--context", "site", added)
    wait("all three CIDs", lambda: all(c.records(site)), 10, 0.05)
    if CONTROL:
        shutil.copytree(folder, backup, dirs_exist_ok=True)
    publish("3s", "--context", "lost", cid_of("lost"))
    refusing.clear()

    shutil.rmtree(folder)
    shutil.copytree(backup, folder)
    last = publish("30s", *(["--context", "docs", cid_of("doc")] if os.environ.get("MODE") == "fork" else []))
    say(last.stderr)
    found = [bool(records) for records in c.records(site)]
    wrong = not all(found[1:]) or last.returncode == 0 and found[0] or CONTROL and last.returncode != 0
    return wrong, "the run exited with %d; the old, new and added CIDs are found: %s" % (last.returncode, found)


main(test)
