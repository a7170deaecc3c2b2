#!/usr/bin/env python3
"""After a plain `provider reset`, a folder that is restored from during a replacement still finishes it, and drops acknowledged content.

Trigger: as in restored-folder-drops-additions, and the operator resets the provider before it restores its folder. CONTROL=1 leaves the reset out.
Promise (P5, P7, I23): what the other chain published stays listed, and a reset changes no answer, even if the entries are gone.
Cause: stopLacking (publisher/lacking.go) goes by the context's Hashes. A reset sets that to 0, and counts only what is sent again, though the rest stays listed.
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
    publish("3s", "--context", "lost", cid_of("lost"))
    refusing.clear()

    if not CONTROL:
        c.admin("provider", "reset", os.listdir(folder + "/v1")[0])
    time.sleep(5)
    wait("the reset to change no answer", lambda: all(c.records(site)), 0)
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)
    last = publish("30s", *(["--context", "docs", cid_of("doc")] if os.environ.get("MODE") == "fork" else []))
    say(last.stderr)
    found = [bool(records) for records in c.records(site)]
    wrong = not all(found[1:]) or last.returncode == 0 and found[0]
    return wrong, "the run exited with %d; the old, new and added CIDs are found: %s" % (last.returncode, found)


main(test)
