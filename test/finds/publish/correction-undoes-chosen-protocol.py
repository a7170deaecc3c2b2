#!/usr/bin/env python3
"""An addition during a replacement undoes the protocol that the replacement chose, and exits with 0.

Trigger: the provider's chain has forked once, long ago. `--replace --protocol http` times out after its first stage, which the index
has acknowledged. (The proxy only times that.) The next run adds a CID to the context without --protocol.
The folder is the only one, and is up to date. CONTROL=1 leaves out the old fork.
Promise (P2, P5, C1; `publish --help`): a context keeps its last protocol, and any later run continues a replacement.
Cause: settling.correct (publisher/inherited.go) compares the addition with the metadata of the target, which the replacement has yet to reach.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, site = Cluster().up(), hashes("new site", 50)
    folder, backup = c.root + "/chain", c.root + "/backup"
    argv = ["publish", "--ingest", c.ingest_urls[0], "--dir", folder, "--listen", "127.0.0.1:%d" % (PORT + 40)]
    refusing = threading.Event()

    class Proxy(QuietHandler):
        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length") or 0))
            if refusing.is_set() and self.path.endswith("from=" + b"replacing-".hex()):
                self.reply(503)
                return
            worker = http.client.HTTPConnection(c.ingest_urls[0].removeprefix("http://"))
            worker.request(self.command, self.path, body, dict(self.headers))
            r = worker.getresponse()
            self.reply(r.status, r.read(), {k: v for k, v in r.getheaders() if k.startswith("Hushdex")})

        do_GET = do_PUT = do_POST = forward

    QuietServer(PORT + 50, Proxy).start()
    argv[2] = "http://127.0.0.1:%d" % (PORT + 50)

    def publish(context: str, *args: str, timeout: str = "30s", check: bool = True) -> subprocess.CompletedProcess[str]:
        return c.run(*argv, "--timeout", timeout, "--context", context, *args, check=check)

    def protocols() -> list[str]:
        return sorted({name for records in c.records(site) for r in records for name in r["protocols"]})

    publish("logo", "--addr", "/dns4/a.example/tcp/443/https", cid_of("logo"))
    shutil.copytree(folder, backup)
    publish("lost", cid_of("lost"))
    if not CONTROL:
        shutil.rmtree(folder)
        shutil.copytree(backup, folder)
    publish("photos", cid_of("photo"), check=False)
    publish("site", cid_of("old site"))

    refusing.set()
    publish("site", "--replace", "--protocol", "http", *(str(Cid(b"\x01\x55" + h)) for h in site), timeout="4s", check=False)
    wait("the first stage", lambda: protocols() == ["transport-ipfs-gateway-http"], 10, 0.05)
    refusing.clear()
    last = publish("site", cid_of("new page"), check=False)
    say(last.stderr)
    return protocols() != ["transport-ipfs-gateway-http"], "the addition exited with %d; the content that was published over HTTP has %s" % (
        last.returncode,
        protocols(),
    )


main(test)
