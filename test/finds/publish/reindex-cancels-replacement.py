#!/usr/bin/env python3
"""A replacement that is under way when the index is lost and reindexed is withdrawn by its own publisher, and reported as done.

Trigger: the index crashes just after it has acknowledged a replacement's new content. The operator restores a backup with --reindex.
The service keeps running, on its one true folder. MODE=command uses `hushdex publish --replace` instead.
The proxy before the worker only times the crash. CONTROL=1 crashes at the same moment, and restarts the index on its folders.
Promise (P10, P2, P5, O14, B2): Wait returns nil, and `publish` exits 0, only once the new content is listed and the old is gone.
Cause: settling.run (publisher/settle.go) keeps its verdicts through the outage. appendStages then finds the first stage "in force" and its temporary context
missing from a catalog that has yet to read the chain again. It concludes that a lost branch ended the replacement, and removes the temporary context.
recheck has just been told that the first stage is not acknowledged, but looks only for "superseded". waitForReplacement takes that removal for the last stage.
"""

from pathlib import Path

from rig import *
from service import Service

COMMAND = os.environ.get("MODE") == "command"


def test() -> tuple[bool, str]:
    c, old, new = Cluster().up(), hashes("site", 5), hashes("second", 5)
    armed, crashed, earlier = threading.Event(), threading.Event(), set()

    class Proxy(QuietHandler):
        def do_GET(self) -> None:
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            code, body = request(c.ingest_urls[0] + self.path, sent or None, self.command, {"Content-Type": self.headers.get("Content-Type", "")})
            if "/sync/status/ad/" in self.path and b'"acknowledged"' in body and not crashed.is_set():
                if not armed.is_set():
                    earlier.add(self.path)
                elif self.path not in earlier and names_head(self.path):
                    say("before the crash, %d of the 5 new hashes are listed" % sum(map(bool, c.records(new))))
                    for process in c.procs:
                        process.kill()
                    crashed.set()
            self.reply(code or 502, body, {"Content-Type": "application/json"})

        do_PUT = do_POST = do_GET

    def names_head(path: str) -> bool:
        return any(path.endswith(head.read_text().strip()) for head in Path(c.root).glob("chain/v1/*/head"))

    QuietServer(PORT + 50, Proxy).start()
    ingest = "http://127.0.0.1:%d" % (PORT + 50)
    if COMMAND:
        argv = ["publish", "--ingest", ingest, "--dir", c.root + "/chain", "--listen", "127.0.0.1:%d" % (PORT + 40), "--context", "site"]
        c.run(*argv, "--addr", "/dns4/a.example/tcp/1", *(cid_of("site/%d" % i) for i in range(5)))
    else:
        s = Service(c.root, ingest, PORT + 40)
        s.start()
        c.children.append(s)
        s.must("wait", ad=s.must("add", context="site", n=5))
        time.sleep(6)
    c.admin("catalog", "backup", c.root + "/backup")
    armed.set()
    if COMMAND:
        c.children.append(run := spawn([HUSHDEX, *argv, "--replace", *(cid_of("second/%d" % i) for i in range(5))], c.root + "/chain.log"))
    else:
        ad = s.must("replace", context="site", label="second", n=5)
    wait("the crash", crashed.is_set, 30, 0.05)
    if not CONTROL:
        for p in c.procs:
            if p.role != "ingest":
                shutil.rmtree(p.dir)
        c.run("catalog", "restore", c.root + "/backup", "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex")
    for process in c.procs:
        process.start()
    if not CONTROL:
        c.open(90, 0.05, check=True)
    said = "publish exits with %d" % run.wait(90) if COMMAND else "Wait gives %d %s" % s.call("wait", ad=ad, timeout="90s")
    time.sleep(10)
    got = [sum(map(bool, c.records(some))) for some in (new, old)]
    with open(c.root + "/chain.log") as log:
        print(log.read()[-900:])
    return got != [5, 0], "%s; %d of 5 new hashes are listed, and %d of 5 replaced ones" % (said, *got)


main(test)
