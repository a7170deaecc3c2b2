#!/usr/bin/env python3
"""One failed status request makes a run bring back a restored folder's protocol. It exits with 0, and no later run corrects it.

Trigger: as in restored-folder-reverts-protocol MODE=down. In the run that announces or repeats the change, one request for the chain's status gets 503,
as during an election. Each of the first six is tried, with a provider of its own. CONTROL=1: none fails.
Promise (C1, P2, P7; `publish --help`): a context keeps its last protocol.
Cause: the error of index.reading was dropped, and an empty reading counts as the only branch.
"""

from rig import *


def test() -> tuple[bool, str]:
    c, down, countdown, reverted = Cluster().up(), False, 0, []

    class Proxy(QuietHandler):
        def forward(self) -> None:
            nonlocal countdown
            body = self.rfile.read(int(self.headers.get("Content-Length") or 0))
            if down or self.path.startswith("/sync/status/12D") and (countdown := countdown - 1) == 0:
                self.reply(503)
                return
            worker = http.client.HTTPConnection(c.ingest_urls[0].removeprefix("http://"))
            worker.request(self.command, self.path, body, dict(self.headers))
            r = worker.getresponse()
            self.reply(r.status, r.read(), {k: v for k, v in r.getheaders() if k.startswith("Hushdex")})

        do_GET = do_PUT = do_POST = forward

    def publish(folder: str, *args: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        return c.run("publish", "--ingest", "http://127.0.0.1:%d" % (PORT + 50), "--dir", folder, "--timeout", "30s", *args, check=check)

    QuietServer(PORT + 50, Proxy).start()
    for nth in range(1, 7):
        folder = "%s/chain-%d" % (c.root, nth)
        publish(folder, "--context", "site", "--addr", "/dns4/a.example/tcp/443/https", cid_of("%d/0" % nth))
        shutil.copytree(folder, folder + "-backup")
        publish(folder, "--context", "site", "--protocol", "http", cid_of("%d/1" % nth))
        shutil.rmtree(folder)
        os.rename(folder + "-backup", folder)
        down = True
        change = ["--context", "site", cid_of("page")]
        again = [] if "is saved" in publish(folder, *change, check=False).stderr else change
        down, countdown = False, 0 if CONTROL else nth
        code = publish(folder, *again, check=False).returncode
        countdown = 0
        publish(folder, *again)
        if c.records(hashes(str(nth), 1))[0][0]["protocols"] != ["transport-ipfs-gateway-http"]:
            reverted.append("request %d (exit %d)" % (nth, code))
    return bool(reverted), "the site went back to Bitswap after a 503 to: %s" % (", ".join(reverted) or "none")


main(test)
